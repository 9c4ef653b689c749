package dev.surety.client;

import java.util.List;

/**
 * One page of the outcome feed, which may be short or empty before the end.
 *
 * @param cursor continues after this page, at any later time, with the same filter
 * @param caughtUp whether the feed had no further outcome
 */
public record OutcomePage(List<ObligationStatus> outcomes, String cursor, boolean caughtUp) {}
