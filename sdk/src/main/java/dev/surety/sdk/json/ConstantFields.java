package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the final instance fields to which every constructor assigns the same literal. Reflection
 * cannot tell those from a value of a clock or the environment, so this reads the class file.
 */
final class ConstantFields {
  private static final int UTF8_TAG = 1;
  private static final int FIELD_REFERENCE_TAG = 9;
  private static final char PUTFIELD = 0xb5;
  private static final int MAX_ASSIGNMENT_BYTES = 11;

  /** No index into a smaller constant pool has the byte of aload_0 as its first one. */
  private static final int MAX_POOL_SIZE = 0x2a00;

  /** Matches aload_0, and then a literal, a getstatic, or a constructor call with one literal. */
  private static final Pattern LITERAL_OPERAND =
      Pattern.compile(
          "\\x2a(?:[\\x02-\\x0f]|[\\x10\\x12].|[\\x11\\x13\\x14]..|\\xb2(?<field>..)"
              + "|\\xbb(?<type>..)\\x59(?:\\x12.|\\x13..)\\xb7..)\\z",
          Pattern.DOTALL);

  private static final ClassValue<Set<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Set<Field> computeValue(Class<?> type) {
          try (InputStream input = type.getResourceAsStream('/' + getName(type) + ".class")) {
            return input == null
                ? Set.of()
                : Arrays.stream(type.getDeclaredFields())
                    .filter(new ConstantFields(input.readAllBytes())::isAssignedOneLiteral)
                    .collect(Collectors.toUnmodifiableSet());
          } catch (IOException isUnreadable) {
            return Set.of();
          }
        }
      };

  /** One character for each byte after the constant pool. */
  private final String body;

  /** By index in the constant pool. */
  private final int[] tags;

  private final String[] texts;
  private final int[] firstReferences;
  private final int[] secondReferences;

  private ConstantFields(byte[] classFile) throws IOException {
    var input = new DataInputStream(new ByteArrayInputStream(classFile));
    input.skipNBytes(8);
    int poolSize = input.readUnsignedShort();
    tags = new int[poolSize];
    texts = new String[poolSize];
    firstReferences = new int[poolSize];
    secondReferences = new int[poolSize];
    for (int index = 1; index < poolSize; index++) {
      tags[index] = input.readUnsignedByte();
      // The tags are those of the JVM specification, section 4.4.
      switch (tags[index]) {
        case UTF8_TAG -> texts[index] = input.readUTF();
        case 7, 8, 16, 19, 20 -> firstReferences[index] = input.readUnsignedShort();
        case 3, 4, FIELD_REFERENCE_TAG, 10, 11, 12, 17, 18 -> {
          firstReferences[index] = input.readUnsignedShort();
          secondReferences[index] = input.readUnsignedShort();
        }
        case 5, 6 -> {
          input.skipNBytes(8);
          index++;
        }
        case 15 -> input.skipNBytes(3);
        default -> throw new IOException("constant pool: unknown tag " + tags[index]);
      }
    }
    body = poolSize < MAX_POOL_SIZE ? new String(input.readAllBytes(), ISO_8859_1) : "";
  }

  static boolean isConstant(Field field) {
    return FIELDS.get(field.getDeclaringClass()).contains(field);
  }

  /** Bytes that only resemble an assignment can make this false, but never true. */
  private boolean isAssignedOneLiteral(Field field) {
    Set<String> operands = new HashSet<>();
    for (int index = 1; index < tags.length; index++) {
      if (!isReference(index, field.getDeclaringClass(), field.getName())) {
        continue;
      }
      String store = "" + PUTFIELD + (char) (index >> 8) + (char) (index & 0xff);
      for (int end = body.indexOf(store); end >= 0; end = body.indexOf(store, end + 1)) {
        Matcher operand =
            LITERAL_OPERAND.matcher(body).region(Math.max(0, end - MAX_ASSIGNMENT_BYTES), end);
        if (!operand.find() || !isLiteral(operand, field.getType())) {
          return false;
        }
        operands.add(operand.group());
      }
    }
    return Modifier.isFinal(field.getModifiers()) && operands.size() == 1;
  }

  /** Any static field but an enum's constant, or one of java.math, can be computed. */
  private boolean isLiteral(Matcher operand, Class<?> type) {
    boolean isNumber = type.getPackageName().equals("java.math");
    if (operand.group("field") == null) {
      return operand.group("type") == null
          || (isNumber && hasName(decodeIndex(operand.group("type")), getName(type)));
    }
    int index = decodeIndex(operand.group("field"));
    return Arrays.stream(type.getFields())
        .filter(constant -> constant.isEnumConstant() || isNumber)
        .anyMatch(constant -> isReference(index, type, constant.getName()));
  }

  private boolean isReference(int index, Class<?> owner, String fieldName) {
    return index < tags.length
        && tags[index] == FIELD_REFERENCE_TAG
        && hasName(firstReferences[index], getName(owner))
        && hasName(secondReferences[index], fieldName);
  }

  /** Requires the entry at {@code index}, if it exists, to be a class or a name and type. */
  private boolean hasName(int index, String name) {
    return index < tags.length && name.equals(texts[firstReferences[index]]);
  }

  private static int decodeIndex(String bytes) {
    return bytes.charAt(0) << 8 | bytes.charAt(1);
  }

  private static String getName(Class<?> type) {
    return type.getName().replace('.', '/');
  }
}
