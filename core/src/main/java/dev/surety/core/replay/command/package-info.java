/**
 * The parts of earlier feature versions' commands that call the current appliers, which in turn
 * call {@code core.replay}. Like that package, they must never change.
 */
package dev.surety.core.replay.command;
