package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;

/**
 * Makes {@link JsonInclude} omit nothing but a null property, because an omitted value is whatever
 * the reader's class supplies. It serves only writing: stored JSON can have the omissions.
 */
final class LosslessInclusion extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  @Override
  public JsonInclude.Value findPropertyInclusion(Annotated element) {
    Include inclusion = findDeclaredInclusion(element);
    if (element instanceof AnnotatedMember member
        && JsonMappers.NULL_WRAPPERS.contains(member.getRawType())) {
      Annotated owner = DataCodec.describeWrittenClass(member.getDeclaringClass()).getClassInfo();
      if (isLossy(inclusion == Include.USE_DEFAULTS ? findDeclaredInclusion(owner) : inclusion)) {
        inclusion = Include.NON_NULL;
      }
    }
    return JsonInclude.Value.construct(
        isLossy(inclusion) ? Include.ALWAYS : inclusion, Include.USE_DEFAULTS);
  }

  private Include findDeclaredInclusion(Annotated element) {
    return super.findPropertyInclusion(element).getValueInclusion();
  }

  private static boolean isLossy(Include inclusion) {
    return inclusion != Include.USE_DEFAULTS
        && inclusion != Include.ALWAYS
        && inclusion != Include.NON_NULL;
  }
}
