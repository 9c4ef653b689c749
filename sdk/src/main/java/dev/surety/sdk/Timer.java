package dev.surety.sdk;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/**
 * A timer that has fired.
 *
 * @param data the data that the timer was set with, or a null node
 */
public record Timer(String name, Instant dueAt, JsonNode data) {
  public static final String EVENT_TYPE = "surety.timer.fired";

  public <T> T dataAs(Class<T> type) {
    return Json.convert("timer data", data, type);
  }
}
