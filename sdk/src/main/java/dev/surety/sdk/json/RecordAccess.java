package dev.surety.sdk.json;

import static dev.surety.sdk.json.ClassFileWriter.AALOAD;
import static dev.surety.sdk.json.ClassFileWriter.AASTORE;
import static dev.surety.sdk.json.ClassFileWriter.ALOAD_0;
import static dev.surety.sdk.json.ClassFileWriter.ALOAD_1;
import static dev.surety.sdk.json.ClassFileWriter.ALOAD_2;
import static dev.surety.sdk.json.ClassFileWriter.ARETURN;
import static dev.surety.sdk.json.ClassFileWriter.ASTORE_1;
import static dev.surety.sdk.json.ClassFileWriter.ASTORE_2;
import static dev.surety.sdk.json.ClassFileWriter.BIPUSH;
import static dev.surety.sdk.json.ClassFileWriter.CHECKCAST;
import static dev.surety.sdk.json.ClassFileWriter.DUP;
import static dev.surety.sdk.json.ClassFileWriter.ICONST_1;
import static dev.surety.sdk.json.ClassFileWriter.IFNE;
import static dev.surety.sdk.json.ClassFileWriter.IF_ACMPNE;
import static dev.surety.sdk.json.ClassFileWriter.IF_ICMPNE;
import static dev.surety.sdk.json.ClassFileWriter.INVOKESPECIAL;
import static dev.surety.sdk.json.ClassFileWriter.INVOKESTATIC;
import static dev.surety.sdk.json.ClassFileWriter.INVOKEVIRTUAL;
import static dev.surety.sdk.json.ClassFileWriter.IRETURN;
import static dev.surety.sdk.json.ClassFileWriter.LCMP;
import static dev.surety.sdk.json.ClassFileWriter.NEW;
import static dev.surety.sdk.json.ClassFileWriter.RETURN;
import static java.lang.invoke.MethodType.genericMethodType;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reaches the members of one record class through a generated nestmate. Method handles cost several
 * times as much without the optimizing compiler. The generated class implements only interfaces of
 * the JDK, which every class loader sees. See journal/worker-cost.md.
 */
final class RecordAccess {
  /** The operand stack of a method that reads members: an array, an index and two long values. */
  private static final int READ_STACK_SIZE = 6;

  /** Two threads can generate the classes of one record at once, so each name has a number. */
  private static final AtomicLong LOOKUP_CLASS_COUNT = new AtomicLong();

  private static final ClassValue<Optional<RecordAccess>> ACCESSES =
      new ClassValue<>() {
        @Override
        protected Optional<RecordAccess> computeValue(Class<?> type) {
          try {
            return Optional.of(new RecordAccess(type));
          } catch (VirtualMachineError e) {
            throw e;
          } catch (Throwable e) { // A module is not open, or the JVM defines no classes.
            return Optional.empty();
          }
        }
      };

  private final int componentCount;
  private final Function<Object, Object> constructor;
  private final BiConsumer<Object, Object> accessorReader;
  private final BiFunction<Object, Object, Object> fieldReader;
  private final BiPredicate<Object, Object> fieldComparison;

  @SuppressWarnings("unchecked") // The generated methods take and return Object.
  private RecordAccess(Class<?> type) throws Throwable {
    RecordComponent[] components = type.getRecordComponents();
    Object generated =
        getFullLookup(type)
            .defineHiddenClass(writeClass(type, components), true, Lookup.ClassOption.NESTMATE)
            .lookupClass()
            .getConstructor()
            .newInstance();
    componentCount = components.length;
    constructor = (Function<Object, Object>) generated;
    accessorReader = (BiConsumer<Object, Object>) generated;
    fieldReader = (BiFunction<Object, Object, Object>) generated;
    fieldComparison = (BiPredicate<Object, Object>) generated;
  }

  /** Returns null if no class can be defined beside {@code type}, a record of few components. */
  static @Nullable RecordAccess find(Class<?> type) {
    return ACCESSES.get(type).orElse(null);
  }

  /** Calls the canonical constructor. Throws for a null argument of a primitive type. */
  Object construct(@Nullable Object[] arguments) {
    return constructor.apply(arguments);
  }

  @Nullable Object[] callAccessors(Object value) {
    @Nullable Object[] results = new Object[componentCount];
    accessorReader.accept(value, results);
    return results;
  }

  @Nullable Object[] readFields(Object value) {
    return (Object[]) fieldReader.apply(value, new Object[componentCount]);
  }

  /** Returns whether each field has the same reference, or the same bits, in both records. */
  boolean haveIdenticalFields(Object value, Object other) {
    return fieldComparison.test(value, other);
  }

  /**
   * Only a lookup from the module of {@code type} defines a nestmate, and each class loader has a
   * module of its own. So a class that is added to the package of {@code type} supplies one.
   */
  private static Lookup getFullLookup(Class<?> type) throws Throwable {
    Lookup lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
    if (lookup.hasFullPrivilegeAccess()) {
      return lookup;
    }
    var writer = new ClassFileWriter();
    writer.addCall(INVOKESTATIC, MethodHandles.class, "lookup", methodType(Lookup.class));
    writer.addInstruction(ARETURN);
    writer.finishMethod(Modifier.STATIC, "getLookup", methodType(Lookup.class), 1);
    String name = type.getName() + "$$Lookup" + LOOKUP_CLASS_COUNT.incrementAndGet();
    Class<?> supplier = lookup.defineClass(writer.finishClass(name, List.of()));
    return MethodHandles.privateLookupIn(
        type,
        (Lookup) lookup.findStatic(supplier, "getLookup", methodType(Lookup.class)).invokeExact());
  }

  private static byte[] writeClass(Class<?> type, RecordComponent[] components) {
    var writer = new ClassFileWriter();
    writer.addInstruction(ALOAD_0);
    writer.addCall(INVOKESPECIAL, Object.class, "<init>", methodType(void.class));
    writer.addInstruction(RETURN);
    writer.finishMethod(Modifier.PUBLIC, "<init>", methodType(void.class), 1);

    addConstruction(writer, type, components);
    writer.finishMethod(Modifier.PUBLIC, "apply", genericMethodType(1), 2 * components.length + 4);

    addReads(writer, type, components, /* callsAccessors= */ true);
    writer.addInstruction(RETURN);
    writer.finishMethod(
        Modifier.PUBLIC,
        "accept",
        genericMethodType(2).changeReturnType(void.class),
        READ_STACK_SIZE);

    addReads(writer, type, components, /* callsAccessors= */ false);
    writer.addInstruction(ALOAD_2, ARETURN);
    writer.finishMethod(Modifier.PUBLIC, "apply", genericMethodType(2), READ_STACK_SIZE);

    addComparison(writer, type, components);
    writer.finishMethod(
        Modifier.PUBLIC,
        "test",
        genericMethodType(2).changeReturnType(boolean.class),
        READ_STACK_SIZE);
    return writer.finishClass(
        type.getName() + "$$Access",
        List.of(Function.class, BiConsumer.class, BiFunction.class, BiPredicate.class));
  }

  /** Returns a record of the array in the first parameter. */
  private static void addConstruction(
      ClassFileWriter writer, Class<?> type, RecordComponent[] components) {
    addParameterCast(writer, ALOAD_1, Object[].class, ASTORE_1);
    writer.addTypeInstruction(NEW, type);
    writer.addInstruction(DUP);
    var parameterTypes = new Class<?>[components.length];
    for (int index = 0; index < components.length; index++) {
      Class<?> parameterType = components[index].getType();
      Class<?> boxedType = getBoxedType(parameterType);
      parameterTypes[index] = parameterType;
      writer.addInstruction(ALOAD_1, BIPUSH, index, AALOAD);
      writer.addTypeInstruction(CHECKCAST, boxedType);
      if (parameterType.isPrimitive()) {
        writer.addCall(
            INVOKEVIRTUAL,
            boxedType,
            parameterType.getName().concat("Value"),
            methodType(parameterType));
      }
    }
    writer.addCall(INVOKESPECIAL, type, "<init>", methodType(void.class, parameterTypes));
    writer.addInstruction(ARETURN);
  }

  /** Copies the components of the record in the first parameter to the array in the second. */
  private static void addReads(
      ClassFileWriter writer, Class<?> type, RecordComponent[] components, boolean callsAccessors) {
    addParameterCast(writer, ALOAD_1, type, ASTORE_1);
    addParameterCast(writer, ALOAD_2, Object[].class, ASTORE_2);
    for (int index = 0; index < components.length; index++) {
      String name = components[index].getName();
      Class<?> componentType = components[index].getType();
      writer.addInstruction(ALOAD_2, BIPUSH, index, ALOAD_1);
      if (callsAccessors) {
        writer.addCall(INVOKEVIRTUAL, type, name, methodType(componentType));
      } else {
        writer.addFieldRead(type, name, componentType);
      }
      if (componentType.isPrimitive()) {
        Class<?> boxedType = getBoxedType(componentType);
        writer.addCall(INVOKESTATIC, boxedType, "valueOf", methodType(boxedType, componentType));
      }
      writer.addInstruction(AASTORE);
    }
  }

  /** Returns whether the records in both parameters have identical fields. */
  private static void addComparison(
      ClassFileWriter writer, Class<?> type, RecordComponent[] components) {
    writer.addFalseExit();
    addParameterCast(writer, ALOAD_1, type, ASTORE_1);
    addParameterCast(writer, ALOAD_2, type, ASTORE_2);
    for (RecordComponent component : components) {
      Class<?> fieldType = component.getType();
      for (int load : new int[] {ALOAD_1, ALOAD_2}) {
        writer.addInstruction(load);
        writer.addFieldRead(type, component.getName(), fieldType);
        if (fieldType == double.class) {
          writer.addCall(
              INVOKESTATIC, Double.class, "doubleToRawLongBits", methodType(long.class, fieldType));
        } else if (fieldType == float.class) {
          writer.addCall(
              INVOKESTATIC, Float.class, "floatToRawIntBits", methodType(int.class, fieldType));
        }
      }
      if (fieldType == long.class || fieldType == double.class) {
        writer.addInstruction(LCMP);
        writer.addJumpToFalseExit(IFNE);
      } else {
        writer.addJumpToFalseExit(fieldType.isPrimitive() ? IF_ICMPNE : IF_ACMPNE);
      }
    }
    writer.addInstruction(ICONST_1, IRETURN);
  }

  private static void addParameterCast(ClassFileWriter writer, int load, Class<?> type, int store) {
    writer.addInstruction(load);
    writer.addTypeInstruction(CHECKCAST, type);
    writer.addInstruction(store);
  }

  private static Class<?> getBoxedType(Class<?> type) {
    return type.isPrimitive() ? methodType(type).wrap().returnType() : type;
  }
}
