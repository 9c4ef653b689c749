/**
 * The rules that only log entries of earlier feature versions need. They must never change, because
 * a stored log has to produce the state that it produced in its release.
 */
package dev.surety.core.replay;
