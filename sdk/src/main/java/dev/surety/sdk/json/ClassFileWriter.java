package dev.surety.sdk.json;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes the class file of a final class without fields. The SDK runs on Java 21, which has no API
 * for that. The constants and opcodes are those of the JVM specification, chapters 4 and 6.
 */
final class ClassFileWriter {
  static final int ICONST_0 = 0x03;
  static final int ICONST_1 = 0x04;
  static final int BIPUSH = 0x10;
  static final int ALOAD_0 = 0x2a;
  static final int ALOAD_1 = 0x2b;
  static final int ALOAD_2 = 0x2c;
  static final int AALOAD = 0x32;
  static final int ASTORE_1 = 0x4c;
  static final int ASTORE_2 = 0x4d;
  static final int AASTORE = 0x53;
  static final int DUP = 0x59;
  static final int LCMP = 0x94;
  static final int IFNE = 0x9a;
  static final int IF_ICMPNE = 0xa0;
  static final int IF_ACMPNE = 0xa6;
  static final int IRETURN = 0xac;
  static final int ARETURN = 0xb0;
  static final int RETURN = 0xb1;
  static final int GETFIELD = 0xb4;
  static final int INVOKEVIRTUAL = 0xb6;
  static final int INVOKESPECIAL = 0xb7;
  static final int INVOKESTATIC = 0xb8;
  static final int NEW = 0xbb;
  static final int CHECKCAST = 0xc0;
  private static final int GOTO = 0xa7;

  private static final int MAGIC = 0xcafebabe;
  private static final int JAVA_21_VERSION = 65;
  private static final int PUBLIC_FINAL_SUPER_SYNTHETIC_FLAGS = 0x1031;
  private static final int MAX_LOCAL_COUNT = 3;

  private static final int UTF8_TAG = 1;
  private static final int CLASS_TAG = 7;
  private static final int FIELD_TAG = 9;
  private static final int METHOD_TAG = 10;
  private static final int NAME_AND_TYPE_TAG = 12;

  /** The code of a method with {@link #addFalseExit} has that exit here, and its body after it. */
  private static final int FALSE_EXIT_OFFSET = 3;

  private static final int BODY_OFFSET = 5;

  private final Map<Object, Integer> indexesByConstant = new HashMap<>();
  private final Buffer constants = new Buffer();
  private final Buffer methods = new Buffer();
  private final Buffer code = new Buffer();
  private boolean hasFalseExit;
  private int methodCount;

  void addInstruction(int... bytes) {
    for (int value : bytes) {
      code.write(value);
    }
  }

  void addTypeInstruction(int opcode, Class<?> type) {
    code.write(opcode);
    code.writeShorts(addClass(type.getName()));
  }

  void addFieldRead(Class<?> owner, String name, Class<?> type) {
    code.write(GETFIELD);
    code.writeShorts(addMember(FIELD_TAG, owner, name, type.descriptorString()));
  }

  void addCall(int opcode, Class<?> owner, String name, MethodType type) {
    code.write(opcode);
    code.writeShorts(addMember(METHOD_TAG, owner, name, type.toMethodDescriptorString()));
  }

  /** Must come first in a method that returns a boolean and calls {@link #addJumpToFalseExit}. */
  void addFalseExit() {
    addInstruction(GOTO, 0, BODY_OFFSET, ICONST_0, IRETURN);
    hasFalseExit = true;
  }

  void addJumpToFalseExit(int opcode) {
    int distance = FALSE_EXIT_OFFSET - code.size();
    code.write(opcode);
    code.writeShorts(distance);
  }

  /** Makes a method of the instructions that were added since the previous one. */
  void finishMethod(int modifiers, String name, MethodType type, int maxStackSize) {
    var attribute = new Buffer();
    attribute.writeShorts(maxStackSize, MAX_LOCAL_COUNT);
    attribute.writeWithLength(code);
    attribute.writeShorts(/* exception handlers */ 0, /* attributes */ hasFalseExit ? 1 : 0);
    if (hasFalseExit) {
      var frames = new Buffer();
      frames.writeShorts(2);
      frames.write(FALSE_EXIT_OFFSET); // Both are of the type same_frame.
      frames.write(BODY_OFFSET - FALSE_EXIT_OFFSET - 1);
      attribute.writeShorts(addText("StackMapTable"));
      attribute.writeWithLength(frames);
    }
    methods.writeShorts(modifiers, addText(name), addText(type.toMethodDescriptorString()));
    methods.writeShorts(/* attributes */ 1, addText("Code"));
    methods.writeWithLength(attribute);
    methodCount++;
    code.reset();
    hasFalseExit = false;
  }

  byte[] finishClass(String name, List<Class<?>> interfaces) {
    var body = new Buffer();
    body.writeShorts(
        PUBLIC_FINAL_SUPER_SYNTHETIC_FLAGS, addClass(name), addClass("java.lang.Object"));
    body.writeShorts(interfaces.size());
    for (Class<?> type : interfaces) {
      body.writeShorts(addClass(type.getName()));
    }
    body.writeShorts(/* fields */ 0, methodCount);
    body.writeBytes(methods.toByteArray());
    body.writeShorts(/* attributes */ 0);
    var file = new Buffer();
    file.writeShorts(MAGIC >>> 16, MAGIC, 0, JAVA_21_VERSION, indexesByConstant.size() + 1);
    file.writeBytes(constants.toByteArray());
    file.writeBytes(body.toByteArray());
    return file.toByteArray();
  }

  private int addMember(int tag, Class<?> owner, String name, String descriptor) {
    int nameAndType = addReference(NAME_AND_TYPE_TAG, addText(name), addText(descriptor));
    return addReference(tag, addClass(owner.getName()), nameAndType);
  }

  private int addClass(String name) {
    return addReference(CLASS_TAG, addText(name.replace('.', '/')), 0);
  }

  /**
   * @param secondIndex 0 for a constant with one index
   */
  private int addReference(int tag, int firstIndex, int secondIndex) {
    Long key = (long) tag << 32 | (long) firstIndex << 16 | secondIndex;
    if (indexesByConstant.putIfAbsent(key, indexesByConstant.size() + 1) == null) {
      constants.write(tag);
      constants.writeShorts(firstIndex);
      if (secondIndex != 0) {
        constants.writeShorts(secondIndex);
      }
    }
    return indexesByConstant.getOrDefault(key, 0);
  }

  private int addText(String text) {
    if (indexesByConstant.putIfAbsent(text, indexesByConstant.size() + 1) == null) {
      constants.write(UTF8_TAG);
      try {
        new DataOutputStream(constants).writeUTF(text);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return indexesByConstant.getOrDefault(text, 0);
  }

  private static final class Buffer extends ByteArrayOutputStream {
    void writeShorts(int... values) {
      for (int value : values) {
        write(value >>> 8);
        write(value);
      }
    }

    void writeWithLength(Buffer content) {
      writeShorts(content.size() >>> 16, content.size());
      writeBytes(content.toByteArray());
    }
  }
}
