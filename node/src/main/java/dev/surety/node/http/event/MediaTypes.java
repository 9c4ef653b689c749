package dev.surety.node.http.event;

import dev.surety.core.record.JsonContent;
import java.util.Locale;

/** Classifies the values of Content-Type and datacontenttype. */
public final class MediaTypes {
  public static final String JSON = "application/json";
  public static final String STRUCTURED = "application/cloudevents+json";
  public static final String BATCH = "application/cloudevents-batch+json";
  static final String OCTET_STREAM = "application/octet-stream";

  private MediaTypes() {}

  /** Returns {@code contentType} in lower case and without parameters. */
  public static String getEssence(String contentType) {
    int end = contentType.indexOf(';');
    return (end < 0 ? contentType : contentType.substring(0, end)).strip().toLowerCase(Locale.ROOT);
  }

  /** An empty {@code contentType} means JSON. */
  public static boolean isJson(String contentType) {
    return JsonContent.isJsonType(contentType);
  }

  static boolean isText(String contentType) {
    String essence = getEssence(contentType);
    return essence.startsWith("text/") || essence.endsWith("/xml") || essence.endsWith("+xml");
  }
}
