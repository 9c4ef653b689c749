package dev.surety.sdk.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import java.io.IOException;

/** Tells a write-only class, for whose JSON Jackson has no creator, from a failed read-back. */
final class MissingCreators extends DeserializationProblemHandler {
  private static final String MESSAGE = "Jackson has no creator for its JSON";

  private static final class MissingCreatorException extends InvalidDefinitionException {
    private static final long serialVersionUID = 1;

    MissingCreatorException(JsonParser parser, JavaType type) {
      super(parser, MESSAGE, type);
    }
  }

  /** Jackson calls no handler for the class of a map key, and has no exception type for it. */
  static boolean isCauseOf(InvalidDefinitionException failure) {
    return failure instanceof MissingCreatorException
        || failure.getOriginalMessage().startsWith("Cannot find a (Map) Key deserializer");
  }

  @Override
  public Object handleMissingInstantiator(
      DeserializationContext context,
      Class<?> type,
      ValueInstantiator instantiator,
      JsonParser parser,
      String message)
      throws IOException {
    throw new MissingCreatorException(parser, context.constructType(type));
  }

  /** A class that is written as an array, or an enum as an object, lacks a delegating creator. */
  @Override
  public Object handleUnexpectedToken(
      DeserializationContext context,
      JavaType type,
      JsonToken token,
      JsonParser parser,
      String message)
      throws IOException {
    if (type.isContainerType() || ValueFields.isOpaque(type.getRawClass())) {
      return NOT_HANDLED;
    }
    throw new MissingCreatorException(parser, type);
  }
}
