package dev.surety.archive.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A prefix of an S3 bucket. The client is built at the first request. */
final class S3Store implements ObjectStore {
  /**
   * @param idleTimeout for a connection, and for a read from it
   * @param transferTimeout for an attempt to read. A PUT gets idleTimeout and its body's time at 64
   *     KB/s
   */
  record Timeouts(Duration idleTimeout, Duration transferTimeout) {
    static final Timeouts DEFAULT = new Timeouts(Duration.ofSeconds(5), Duration.ofMinutes(2));
  }

  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final int MAX_CONNECTION_COUNT = 256;
  private static final int MIN_BYTES_PER_MS = 64;
  private static final int CONFLICT = 409;
  private static final int PRECONDITION_FAILED = 412;

  private final S3Location location;
  private final @Nullable AwsCredentialsProvider credentials;
  private final Timeouts timeouts;
  private @Nullable S3Client client;
  private boolean isClosed;

  /**
   * @param credentials null for the SDK's default chain
   */
  S3Store(S3Location location, @Nullable AwsCredentialsProvider credentials, Timeouts timeouts) {
    this.location = location;
    this.credentials = credentials;
    this.timeouts = timeouts;
  }

  static ObjectStore openStore(S3Location location) {
    return new S3Store(location, null, Timeouts.DEFAULT);
  }

  private synchronized S3Client getClient() throws IOException {
    if (isClosed) {
      throw new IOException(location + " is closed");
    }
    if (client == null) {
      client = buildClient();
    }
    return client;
  }

  private S3Client buildClient() {
    S3ClientBuilder builder =
        S3Client.builder()
            .credentialsProvider(
                credentials != null ? credentials : DefaultCredentialsProvider.builder().build())
            .httpClientBuilder(
                Apache5HttpClient.builder()
                    .connectionTimeout(timeouts.idleTimeout())
                    .socketTimeout(timeouts.idleTimeout())
                    // A new connection follows a new address of the store.
                    .connectionTimeToLive(Duration.ofMinutes(1))
                    .expectContinueEnabled(false)
                    .maxConnections(MAX_CONNECTION_COUNT))
            // Other vendors reject chunked encoding and trailers. Objects have their own checksums.
            .serviceConfiguration(configuration -> configuration.chunkedEncodingEnabled(false))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(
                configuration ->
                    configuration
                        .apiCallAttemptTimeout(timeouts.transferTimeout())
                        .retryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                .circuitBreakerEnabled(false)
                                // Concurrent conditional PUTs, of which none need have succeeded.
                                .retryOnException(failure -> hasStatus(failure, CONFLICT))
                                .build()));
    if (location.endpoint() != null) {
      // Most other servers accept any region, so the SDK must not search for one.
      Region region =
          SdkSystemSetting.AWS_REGION.getStringValue().map(Region::of).orElse(Region.US_EAST_1);
      builder.endpointOverride(location.endpoint()).forcePathStyle(true).region(region);
    }
    if (location.region() != null) {
      builder.region(Region.of(location.region()));
    }
    return builder.build();
  }

  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    Duration timeout = timeouts.idleTimeout().plusMillis(content.length / MIN_BYTES_PER_MS);
    PutObjectRequest request =
        PutObjectRequest.builder()
            .bucket(location.bucket())
            .key(location.prefix() + key)
            .ifNoneMatch("*")
            .overrideConfiguration(
                AwsRequestOverrideConfiguration.builder().apiCallAttemptTimeout(timeout).build())
            .build();
    RequestBody body =
        RequestBody.fromContentProvider(
            ContentStreamProvider.fromByteArrayUnsafe(content),
            content.length,
            "application/octet-stream");
    try {
      sendRequest("PUT", key, s3 -> s3.putObject(request, body));
      return true;
    } catch (IOException e) {
      if (hasStatus(e.getCause(), PRECONDITION_FAILED)) {
        return false;
      }
      throw e;
    }
  }

  @Override
  public byte @Nullable [] getObject(String key) throws IOException {
    try {
      return sendRequest(
              "GET",
              key,
              s3 ->
                  s3.getObjectAsBytes(
                      request -> request.bucket(location.bucket()).key(location.prefix() + key)))
          .asByteArrayUnsafe();
    } catch (IOException e) {
      // Any other 404, as from a proxy or for the bucket, says nothing about the key.
      if (e.getCause() instanceof NoSuchKeyException) {
        return null;
      }
      throw e;
    }
  }

  @Override
  public List<String> listNames(String prefix) throws IOException {
    String fullPrefix = location.prefix() + prefix;
    ListObjectsV2Request request =
        ListObjectsV2Request.builder()
            .bucket(location.bucket())
            .prefix(fullPrefix)
            .delimiter("/")
            .build();
    return listKeysWithRetries(prefix, request).stream()
        .filter(key -> key.startsWith(fullPrefix) && !key.equals(fullPrefix))
        .map(key -> key.substring(fullPrefix.length()))
        .distinct()
        .toList();
  }

  /** The SDK does not repeat a request whose body is broken or empty. */
  private List<String> listKeysWithRetries(String prefix, ListObjectsV2Request request)
      throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return sendRequest("LIST", prefix, s3 -> listKeys(s3, request));
      } catch (IOException e) {
        boolean wasRepeated =
            e.getCause() instanceof SdkException failure
                && (failure instanceof S3Exception
                    || Objects.requireNonNullElse(failure.numAttempts(), 1) > 1);
        if (wasRepeated || attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private static List<String> listKeys(S3Client s3, ListObjectsV2Request request) {
    List<String> keys = new ArrayList<>();
    for (ListObjectsV2Response page : s3.listObjectsV2Paginator(request)) {
      if (page.isTruncated() == null
          || (page.isTruncated() && page.nextContinuationToken() == null)) {
        throw new IllegalStateException("a page lacks IsTruncated or NextContinuationToken");
      }
      page.contents().forEach(object -> keys.add(object.key()));
      page.commonPrefixes().forEach(child -> keys.add(child.prefix()));
    }
    return keys;
  }

  @Override
  public void deleteObject(String key) throws IOException {
    sendRequest(
        "DELETE",
        key,
        s3 ->
            s3.deleteObject(
                request -> request.bucket(location.bucket()).key(location.prefix() + key)));
  }

  private <T> T sendRequest(String method, String key, Function<S3Client, T> request)
      throws IOException {
    try {
      return request.apply(getClient());
    } catch (SdkException | IllegalStateException | UncheckedIOException e) {
      throw new IOException(
          "%s of %s in %s failed: %s".formatted(method, key, location, e.getMessage()), e);
    }
  }

  private static boolean hasStatus(@Nullable Throwable failure, int status) {
    return failure instanceof S3Exception exception && exception.statusCode() == status;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    if (client != null) {
      client.close();
    }
  }

  @Override
  public String toString() {
    return location.toString();
  }
}
