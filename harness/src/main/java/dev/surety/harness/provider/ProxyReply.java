package dev.surety.harness.provider;

/**
 * What a proxy in front of an http mock answers to one send.
 *
 * @param forwarded whether the mock also receives and commits the request
 */
public record ProxyReply(boolean forwarded, int status, String body) {}
