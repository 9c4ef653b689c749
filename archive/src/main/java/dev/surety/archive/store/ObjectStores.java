package dev.surety.archive.store;

import java.nio.file.Path;

/** Opens the store that an archive's URL names. */
public final class ObjectStores {
  private ObjectStores() {}

  /**
   * Makes no request, and creates nothing.
   *
   * @param url an absolute directory, or {@code s3://BUCKET/PREFIX?endpoint=URL&region=NAME}
   * @throws IllegalArgumentException if {@code url} is neither
   */
  public static ObjectStore openStore(String url) {
    if (url.startsWith("s3://")) {
      return S3Store.openStore(S3Location.parseUrl(url));
    }
    if (!url.startsWith("/")) {
      throw new IllegalArgumentException(
          "the archive's URL must be an absolute directory or s3://BUCKET/PREFIX");
    }
    return new DirectoryStore(Path.of(url));
  }
}
