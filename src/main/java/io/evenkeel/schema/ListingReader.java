package io.evenkeel.schema;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.json.StrictJson;
import io.evenkeel.schema.value.GeoPoint;

/** Walks one listing beside the mapping as it stood at one version. Used once, on one thread. */
final class ListingReader {
  /** Hears of a value that the mapping does not know. */
  interface UnknownFields {
    void found(Mapped.Branch parent, String name, JsonNode value);
  }

  private final Schema schema;
  private final int version;
  private final ValueSink sink;
  private final UnknownFields unknown;

  ListingReader(Schema schema, int version, ValueSink sink, UnknownFields unknown) {
    this.schema = schema;
    this.version = version;
    this.sink = sink;
    this.unknown = unknown;
  }

  void read(Mapped.Branch object, JsonNode value) {
    if (!object.enabled() || value.isNull()) {
      return;
    }
    if (value.isArray()) {
      value.forEach(element -> read(object, element));
    } else if (value.isObject()) {
      value.properties().forEach(entry -> readChild(object, entry.getKey(), entry.getValue()));
    } else {
      throw error(
          "object mapping for ["
              + object.path()
              + "] expected an object, but found a concrete value");
    }
  }

  private void readChild(Mapped.Branch parent, String name, JsonNode value) {
    int dot = name.indexOf('.');
    Mapped child = parent.children().get(dot < 0 ? name : name.substring(0, dot));
    if (child == null || child.since() > version) {
      unknown.found(parent, name, value);
      return;
    }
    JsonNode own = dot < 0 ? value : StrictJson.newObject().set(name.substring(dot + 1), value);
    switch (child) {
      case Mapped.Branch object -> read(object, own);
      case Mapped.Leaf field -> readValues(field, own);
    }
  }

  private void readValues(Mapped.Leaf field, JsonNode value) {
    if (value.isArray() && !(field.type() instanceof FieldType.Geo && GeoPoint.isPair(value))) {
      value.forEach(element -> readValues(field, element));
      return;
    }
    readValue(field, value);
    for (String target : field.copyTo()) {
      readValue(requireNonNull(schema.field(target)), value);
    }
  }

  private void readValue(Mapped.Leaf field, JsonNode given) {
    if (field.since() > version) {
      return;
    }
    JsonNode value = given.isNull() ? field.nullValue() : given;
    try {
      if (value != null) {
        sink.read(field, value);
      }
    } catch (IllegalArgumentException e) {
      // A stored listing is never refused, though an earlier release took a value that this cannot.
      if (!field.ignoreMalformed() && version == Integer.MAX_VALUE) {
        throw error(
            "failed to parse field [%s] of type [%s]: %s"
                .formatted(field.path(), field.type().name(), e.getMessage()));
      }
    }
    for (Mapped.Leaf subField : field.subFields()) {
      readValue(subField, given);
    }
  }

  private static ApiException error(String reason) {
    return new ApiException(400, MappingParser.ERROR, reason);
  }
}
