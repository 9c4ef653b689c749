package dev.surety.client;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * A processor's state in one stream.
 *
 * @param state an object with its keys and values
 * @param nextOffset the first event that it lacks
 */
public record ProcessorSnapshot(JsonNode state, long nextOffset) {}
