package dev.surety.sdk.connector;

import java.util.function.Function;

/**
 * One request, and the function that turns its response into evidence. The runtime calls {@code
 * responseReader} at most once, and not at all after a timeout or a connection error.
 */
public record Exchange(
    ProviderRequest request, Function<ProviderResponse, Evidence> responseReader) {}
