package dev.surety.sdk.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import java.io.IOException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reports the Java object behind each JSON object and array whose serializer names one. */
final class ContainerRecorder extends JsonGeneratorDelegate {
  private final BiConsumer<JsonPointer, Object> onContainer;

  ContainerRecorder(JsonGenerator delegate, BiConsumer<JsonPointer, Object> onContainer) {
    super(delegate, /* delegateCopyMethods= */ false);
    this.onContainer = onContainer;
  }

  @Override
  public void writeStartObject(@Nullable Object value) throws IOException {
    super.writeStartObject(value);
    reportContainer(value);
  }

  @Override
  public void writeStartObject(@Nullable Object value, int size) throws IOException {
    writeStartObject(value);
  }

  @Override
  public void writeStartArray(@Nullable Object value) throws IOException {
    super.writeStartArray(value);
    reportContainer(value);
  }

  @Override
  public void writeStartArray(@Nullable Object value, int size) throws IOException {
    writeStartArray(value);
  }

  private void reportContainer(@Nullable Object value) {
    if (value != null) {
      onContainer.accept(getOutputContext().pathAsPointer(), value);
    }
  }
}
