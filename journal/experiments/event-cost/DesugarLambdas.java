import static java.lang.constant.ConstantDescs.*;

import java.io.IOException;
import java.lang.classfile.*;
import java.lang.classfile.attribute.NestHostAttribute;
import java.lang.classfile.attribute.NestMembersAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.*;
import java.lang.invoke.MethodType;
import java.nio.file.*;
import java.util.*;

/**
 * Replaces each capturing lambda in the given jars by a class. Without uncommon traps, HotSpot
 * allocates a capturing lambda with a native call. Usage: java DesugarLambdas.java JAR...
 */
public final class DesugarLambdas {
  private final Map<ClassDesc, byte[]> outputs = new HashMap<>();
  private final Map<ClassDesc, List<ClassDesc>> lambdasByNestHost = new HashMap<>();
  private final ClassFile classFile = ClassFile.of();

  public static void main(String[] jars) throws IOException {
    for (String jar : jars) {
      try (FileSystem files = FileSystems.newFileSystem(Path.of(jar))) {
        new DesugarLambdas().rewriteJar(files);
      }
    }
  }

  private void rewriteJar(FileSystem jar) throws IOException {
    List<Path> paths =
        Files.walk(jar.getPath("/dev/surety")).filter(p -> p.toString().endsWith(".class")).toList();
    for (Path path : paths) {
      rewriteClass(classFile.parse(path));
    }
    lambdasByNestHost.forEach(this::addNestMembers);
    for (var output : outputs.entrySet()) {
      String descriptor = output.getKey().descriptorString();
      Files.write(jar.getPath(descriptor.substring(1, descriptor.length() - 1) + ".class"), output.getValue());
    }
  }

  /** The new instructions have the length of the old one, so the stack map stays valid. */
  private void rewriteClass(ClassModel model) {
    ClassDesc owner = model.thisClass().asSymbol();
    ClassDesc host = model.findAttribute(Attributes.nestHost()).map(it -> it.nestHost().asSymbol()).orElse(owner);
    CodeTransform transform =
        (code, element) -> {
          if (element instanceof InvokeDynamicInstruction site
              && site.bootstrapMethod().methodName().equals("metafactory")
              && site.typeSymbol().parameterCount() > 0) {
            List<ClassDesc> lambdas = lambdasByNestHost.computeIfAbsent(host, _ -> new ArrayList<>());
            lambdas.add(owner.nested("Lambda" + lambdas.size()));
            outputs.put(lambdas.getLast(), buildLambda(lambdas.getLast(), host, site, model.majorVersion()));
            code.invokestatic(lambdas.getLast(), "create", site.typeSymbol()).nop().nop();
          } else {
            code.with(element);
          }
        };
    outputs.put(owner, ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS).transformClass(model,
        ClassTransform.transformingMethods((method, element) -> {
          if (element instanceof CodeModel body) {
            method.transformCode(body, transform.andThen(CodeTransform.endHandler(
                code -> body.findAttribute(Attributes.stackMapTable()).ifPresent(code::with))));
          } else {
            method.with(element);
          }
        })));
  }

  private void addNestMembers(ClassDesc host, List<ClassDesc> lambdas) {
    ClassModel model = classFile.parse(outputs.get(host));
    List<ClassDesc> members = new ArrayList<>(lambdas);
    model.findAttribute(Attributes.nestMembers()).ifPresent(it -> it.nestMembers().forEach(member -> members.add(member.asSymbol())));
    outputs.put(host, classFile.transformClass(model,
        ClassTransform.dropping(NestMembersAttribute.class::isInstance)
            .andThen(ClassTransform.endHandler(type -> type.with(NestMembersAttribute.ofSymbols(members))))));
  }

  private byte[] buildLambda(ClassDesc name, ClassDesc host, InvokeDynamicInstruction site, int version) {
    MethodTypeDesc factory = site.typeSymbol();
    List<ClassDesc> captured = factory.parameterList();
    var erased = (MethodTypeDesc) site.bootstrapArgs().get(0);
    var target = (DirectMethodHandleDesc) site.bootstrapArgs().get(1);
    var dynamic = (MethodTypeDesc) site.bootstrapArgs().get(2);
    MethodTypeDesc constructor = factory.changeReturnType(CD_void);
    return classFile.build(name, type -> {
      type.withVersion(version, 0).withFlags(ClassFile.ACC_FINAL | ClassFile.ACC_SYNTHETIC | ClassFile.ACC_SUPER)
          .withInterfaceSymbols(factory.returnType()).with(NestHostAttribute.of(host));
      for (int index = 0; index < captured.size(); index++) {
        type.withField("field" + index, captured.get(index), ClassFile.ACC_PRIVATE | ClassFile.ACC_FINAL);
      }
      type.withMethodBody(INIT_NAME, constructor, ClassFile.ACC_PRIVATE, code -> {
        code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
        for (int index = 0; index < captured.size(); index++) {
          code.aload(0).loadLocal(TypeKind.from(captured.get(index)), code.parameterSlot(index))
              .putfield(name, "field" + index, captured.get(index));
        }
        code.return_();
      });
      type.withMethodBody("create", factory, ClassFile.ACC_STATIC, code -> {
        code.new_(name).dup();
        for (int index = 0; index < captured.size(); index++) {
          code.loadLocal(TypeKind.from(captured.get(index)), code.parameterSlot(index));
        }
        code.invokespecial(name, INIT_NAME, constructor).areturn();
      });
      type.withMethodBody(site.name().stringValue(), erased, ClassFile.ACC_PUBLIC, code -> {
        MethodTypeDesc call = target.invocationType();
        if (target.kind() == DirectMethodHandleDesc.Kind.CONSTRUCTOR) {
          code.new_(target.owner()).dup();
        }
        for (int index = 0; index < captured.size(); index++) {
          code.aload(0).getfield(name, "field" + index, captured.get(index));
        }
        for (int index = 0; index < erased.parameterCount(); index++) {
          code.loadLocal(TypeKind.from(erased.parameterType(index)), code.parameterSlot(index));
          convertValue(code, erased.parameterType(index), dynamic.parameterType(index));
          convertValue(code, dynamic.parameterType(index), call.parameterType(captured.size() + index));
        }
        Opcode opcode = switch (target.kind()) {
          case STATIC, INTERFACE_STATIC -> Opcode.INVOKESTATIC;
          case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
          default -> target.isOwnerInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
        };
        code.invoke(opcode, target.owner(), target.methodName(),
            MethodTypeDesc.ofDescriptor(target.lookupDescriptor()), target.isOwnerInterface());
        if (!erased.returnType().equals(CD_void)) {
          convertValue(code, call.returnType(), dynamic.returnType());
        }
        code.return_(TypeKind.from(erased.returnType()));
      });
    });
  }

  private static void convertValue(CodeBuilder code, ClassDesc from, ClassDesc to) {
    if (from.equals(to) || (to.equals(CD_Object) && !from.isPrimitive())) {
      return;
    } else if (from.isPrimitive() && to.isPrimitive()) {
      code.conversion(TypeKind.from(from), TypeKind.from(to));
    } else if (from.isPrimitive()) {
      code.invokestatic(getWrapper(from), "valueOf", MethodTypeDesc.of(getWrapper(from), from));
    } else if (to.isPrimitive()) {
      ClassDesc boxed = to.equals(CD_boolean) || to.equals(CD_char) ? getWrapper(to) : CD_Number;
      code.checkcast(boxed).invokevirtual(boxed, to.displayName() + "Value", MethodTypeDesc.of(to));
    } else {
      code.checkcast(to);
    }
  }

  private static ClassDesc getWrapper(ClassDesc primitive) {
    Class<?> type = Class.forPrimitiveName(primitive.displayName());
    return MethodType.methodType(type).wrap().returnType().describeConstable().orElseThrow();
  }
}
