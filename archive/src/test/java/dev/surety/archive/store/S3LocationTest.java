package dev.surety.archive.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class S3LocationTest {
  @Test
  void parsesEveryPart() {
    assertThat(S3Location.parseUrl("s3://my.bucket/a/b/?endpoint=http://127.0.0.1:9&region=auto"))
        .isEqualTo(new S3Location("my.bucket", "a/b/", URI.create("http://127.0.0.1:9"), "auto"));
    assertThat(S3Location.parseUrl("s3://bucket"))
        .isEqualTo(new S3Location("bucket", "", null, null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "relative/hunter2",
        "s3://",
        "s3://key:hunter2@bucket/a",
        "s3://bucket/a/../b",
        "s3://bucket/a//b",
        "s3://bucket/a hunter2",
        "s3://bucket/a?secret=hunter2",
        "s3://bucket/a?region=a&region=b",
        "s3://bucket/a?endpoint=127.0.0.1:9",
        "s3://bucket/a?endpoint=http://key:hunter2@127.0.0.1"
      })
  void rejectsInvalidUrlWithoutRepeatingIt(String url) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ObjectStores.openStore(url))
        .withMessageContaining("the archive's URL")
        .withMessageNotContaining("hunter2");
  }
}
