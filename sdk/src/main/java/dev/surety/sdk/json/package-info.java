/**
 * The implementation of the JSON binding. It is no API: programs use {@code dev.surety.sdk.Json}
 * and {@code dev.surety.sdk.StateKey}. Nothing here depends on the package {@code dev.surety.sdk}.
 */
package dev.surety.sdk.json;
