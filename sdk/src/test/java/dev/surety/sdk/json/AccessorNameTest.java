package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.surety.sdk.Json;
import org.junit.jupiter.api.Test;

/** Jackson derives a property's name from its getter, and that name can differ from the field's. */
@SuppressWarnings("UnusedMethod") // Jackson uses them.
class AccessorNameTest {
  static final class Invoice {
    private final Boolean issued;

    @JsonCreator
    Invoice(@JsonProperty("issued") Boolean issued) {
      this.issued = issued;
    }

    public Boolean issued() {
      return issued;
    }
  }

  static final class AnnotatedInvoice {
    private final Boolean issued;

    @JsonCreator
    AnnotatedInvoice(@JsonProperty("issued") @JsonAlias("sued") Boolean issued) {
      this.issued = issued;
    }

    @JsonProperty("issued")
    public Boolean issued() {
      return issued;
    }
  }

  record InvoiceRecord(Boolean issued) {}

  static final class Account {
    private final Boolean isActive;

    @JsonCreator
    Account(@JsonProperty("isActive") Boolean isActive) {
      this.isActive = isActive;
    }

    public Boolean isActive() {
      return isActive;
    }
  }

  static final class Document {
    private final String eTag;

    @JsonCreator
    Document(@JsonProperty("eTag") String eTag) {
      this.eTag = eTag;
    }

    public String getETag() {
      return eTag;
    }
  }

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  static final class MutableDocument {
    private String eTag;
    private boolean isActive;

    public String getETag() {
      return eTag;
    }

    public void setETag(String eTag) {
      this.eTag = eTag;
    }

    public boolean isActive() {
      return isActive;
    }

    public void setActive(boolean isActive) {
      this.isActive = isActive;
    }
  }

  @Test
  void refusesAnAccessorWhoseNameWouldBeTruncated() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encodeData("data", new Invoice(true)))
        .withMessageContaining("@JsonProperty(\"issued\")");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Json.encode("payload", new Invoice(false)))
        .withMessageContaining("would be written as \"sued\"");
  }

  @Test
  void writesTheFullNameOfARecordComponentOrAnAnnotatedAccessor() {
    assertThat(encodeData(new InvoiceRecord(true))).isEqualTo("{'issued':true}");
    assertThat(encodeData(new AnnotatedInvoice(true))).isEqualTo("{'issued':true}");
  }

  @Test
  void readsStoredDataThatHasTheTruncatedName() {
    byte[] stored = "{\"sued\":true}".getBytes(UTF_8);
    assertThat(Json.decode("data", stored, AnnotatedInvoice.class).issued()).isTrue();
    assertThat(Json.decode("data", stored, Invoice.class)).isNotNull();
  }

  @Test
  void refusesDataWhoseGetterWritesAKeyThatItsClassDoesNotRead() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> encodeData(new Account(false)))
        .withMessageStartingWith("data, field \"isActive\": would be changed");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> encodeData(new Document("a")))
        .withMessageStartingWith("data, field \"eTag\": would be changed");
  }

  @Test
  void acceptsAnotherNameIfASetterReadsIt() {
    var document = new MutableDocument();
    document.setETag("");
    document.setActive(true);
    assertThat(encodeData(document)).isEqualTo("{'active':true,'etag':''}");
  }

  private static String encodeData(Object value) {
    return new String(Json.encodeData("data", value), UTF_8).replace('"', '\'');
  }
}
