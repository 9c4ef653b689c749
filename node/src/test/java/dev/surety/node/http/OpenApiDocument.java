package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.node.http.event.MediaTypes;
import io.vertx.core.json.JsonObject;
import io.vertx.json.schema.Draft;
import io.vertx.json.schema.JsonSchema;
import io.vertx.json.schema.JsonSchemaOptions;
import io.vertx.json.schema.OutputFormat;
import io.vertx.json.schema.OutputUnit;
import io.vertx.json.schema.Validator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The OpenAPI document, made strict: a field that it does not describe is an error. */
final class OpenApiDocument {
  static final JsonNode ROOT = loadDocument();

  private static final Map<JsonNode, Validator> VALIDATORS = new ConcurrentHashMap<>();

  private OpenApiDocument() {}

  static void checkReply(String method, String target, ApiCaller.Reply reply) {
    JsonNode response = ROOT.at("/components/responses/Problem");
    if (reply.status() == 200) {
      response = resolveReference(findOperation(method, target).at("/responses/200"));
    }
    String mediaType = MediaTypes.getEssence(reply.headers().firstValue("content-type").orElse(""));
    JsonNode schema = response.path("content").path(mediaType).path("schema");
    assertThat(schema.isObject()).as("%s %s documents %s", method, target, mediaType).isTrue();
    if (mediaType.endsWith("json")) {
      OutputUnit result =
          VALIDATORS
              .computeIfAbsent(schema, OpenApiDocument::createValidator)
              .validate(new JsonObject(reply.body()));
      assertThat(result.getValid()).as(() -> target + ": " + result.getErrors()).isTrue();
    }
  }

  static JsonNode resolveReference(JsonNode node) {
    return node.has("$ref") ? ROOT.requiredAt(node.get("$ref").asText().substring(1)) : node;
  }

  private static JsonNode findOperation(String method, String target) {
    String path = target.replaceFirst("\\?.*", "");
    return ROOT.get("paths")
        .propertyStream()
        .filter(entry -> path.matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+")))
        .findAny()
        .orElseThrow()
        .getValue()
        .required(method.toLowerCase(Locale.ROOT));
  }

  private static Validator createValidator(JsonNode schema) {
    ObjectNode root = schema.deepCopy();
    root.set("$defs", ROOT.at("/components/schemas"));
    var json = new JsonObject(root.toString().replace("#/components/schemas/", "#/$defs/"));
    return Validator.create(
        JsonSchema.of(json),
        new JsonSchemaOptions()
            .setDraft(Draft.DRAFT202012)
            .setOutputFormat(OutputFormat.Basic)
            .setBaseUri("urn://openapi"));
  }

  private static JsonNode loadDocument() {
    try {
      JsonNode document = ApiCaller.MAPPER.readTree(OpenApiRoute.renderDocument());
      forbidUnknownFields(document);
      return document;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void forbidUnknownFields(JsonNode node) {
    node.forEach(OpenApiDocument::forbidUnknownFields);
    if (node.has("properties") && !node.has("additionalProperties")) {
      ((ObjectNode) node).put("additionalProperties", false);
    }
  }
}
