package dev.surety.core.apply;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.FeatureVersions;
import dev.surety.protocol.NewerFeatureException;
import java.io.IOException;

/** Refuses a whole log entry of a newer release, since skipping any part would diverge. */
public final class EntryVersions {
  private static final String SUBJECT = "A log entry";

  private EntryVersions() {}

  static void requireSupported(CommandBatch batch) {
    FeatureVersions.requireSupported(SUBJECT, batch.getFeatureVersion());
    for (Command command : batch.getCommandsList()) {
      if (command.getCommandCase() == Command.CommandCase.COMMAND_NOT_SET) {
        throw createUnknownCommandError();
      }
    }
  }

  /** Checks an encoded CommandBatch, without the cost of parsing its commands. */
  public static void requireSupported(ByteString batch) {
    CodedInputStream input = batch.newCodedInput();
    try {
      for (int tag; (tag = input.readTag()) != 0; ) {
        switch (WireFormat.getTagFieldNumber(tag)) {
          case CommandBatch.FEATURE_VERSION_FIELD_NUMBER ->
              FeatureVersions.requireSupported(SUBJECT, input.readInt32());
          case CommandBatch.COMMANDS_FIELD_NUMBER -> requireKnownCommand(input);
          default -> input.skipField(tag);
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException("A log entry is not a valid CommandBatch", e);
    }
  }

  static NewerFeatureException createUnknownCommandError() {
    return new NewerFeatureException(SUBJECT + " has a command of a newer release");
  }

  private static void requireKnownCommand(CodedInputStream input) throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    boolean isKnown = false;
    for (int tag; (tag = input.readTag()) != 0; input.skipField(tag)) {
      isKnown |= Command.CommandCase.forNumber(WireFormat.getTagFieldNumber(tag)) != null;
    }
    input.popLimit(outerLimit);
    if (!isKnown) {
      throw createUnknownCommandError();
    }
  }
}
