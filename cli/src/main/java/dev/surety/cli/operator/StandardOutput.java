package dev.surety.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/** A command's output in UTF-8, whatever the locale. Unlike System.out, it can report a failure. */
public final class StandardOutput extends PrintWriter {
  private static final int FILE_TYPE_MASK = 0xF000;
  private static final int PIPE_TYPE = 0x1000;
  private static final int SOCKET_TYPE = 0xC000;

  private final BooleanSupplier isPipe;

  /** {@code isPipe} says whether a failed write means that a reader has exited. */
  public StandardOutput(OutputStream stream, BooleanSupplier isPipe) {
    super(stream, true, UTF_8);
    this.isPipe = isPipe;
  }

  public static StandardOutput openDescriptor() {
    return new StandardOutput(
        new FileOutputStream(FileDescriptor.out), StandardOutput::isPipeOrSocket);
  }

  void writeText(CharSequence text) throws IOException {
    out.append(text).flush();
  }

  boolean isPipe() {
    return isPipe.getAsBoolean();
  }

  /** The text of a broken pipe's exception depends on the locale. */
  private static boolean isPipeOrSocket() {
    try {
      int type = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_MASK;
      return type == PIPE_TYPE || type == SOCKET_TYPE;
    } catch (IOException e) {
      return false;
    }
  }
}
