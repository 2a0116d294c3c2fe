package io.evenkeel.schema;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.SourceWalker;
import io.evenkeel.schema.value.GeoPoint;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Walks one listing beside the mapping as it stood at one version. Used once, on one thread. */
final class ListingReader {
  /** Hears of a value that the mapping does not know. */
  interface UnknownFields {
    void found(Mapped.Branch parent, String name, JsonNode value);
  }

  static final UnknownFields IGNORE = (_, _, _) -> {};

  /**
   * The listing, or a nested object in it.
   *
   * @param prefix what the names of its fields start with
   * @param sinks its own first, and then those of the holders that include its values
   */
  private record Holder(String prefix, List<ValueSink> sinks, @Nullable Holder parent) {
    /** The innermost, from this one out, that has the field. */
    Holder of(String field) {
      return parent == null || field.startsWith(prefix) ? this : parent.of(field);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ListingReader.class);
  private static final int VALUE_STEPS = 32;

  private final Schema schema;
  private final int version;
  private final boolean strict;
  private final boolean copies;
  private final Holder listing;
  private final UnknownFields unknown;
  private final Budget budget = Budget.current();

  /** The fields that took the listing past its budget. The rest of their values are left out. */
  private final Set<String> tooCostly = new HashSet<>();

  private boolean spent;
  private Holder holder;
  private int children;

  /**
   * Unless it is {@code strict}, it passes over a value that does not fit, and over what is past
   * the current {@link Budget}. If it is, it throws a 400.
   */
  ListingReader(Schema schema, int version, boolean strict, ValueSink sink, UnknownFields unknown) {
    this.strict = strict;
    copies = sink.takesCopies();
    this.schema = schema;
    this.version = version;
    listing = new Holder("", List.of(sink), null);
    holder = listing;
    this.unknown = unknown;
  }

  void read(Mapped.Branch object, JsonNode value) {
    if (!object.enabled() || value.isNull()) {
      return;
    }
    if (value.isArray()) {
      value.forEach(element -> read(object, element));
    } else if (value.isObject()) {
      Holder outer = holder;
      if (object.nesting() != null) {
        holder = nested(object.path(), object.nesting(), value);
      }
      SourceWalker.forEachChild(value, (name, child) -> readChild(object, name, child));
      holder = outer;
    } else if (strict) {
      throw error(
          "object mapping for ["
              + object.path()
              + "] expected an object, but found a concrete value");
    }
  }

  private void countChild() {
    if (++children > schema.mostNestedObjects() && strict) {
      throw error(
          "The number of nested documents has exceeded the allowed limit of ["
              + schema.mostNestedObjects()
              + "]. This limit can be set by changing the [index.mapping.nested_objects.limit] index level setting.");
    }
  }

  private Holder nested(String path, Mapped.Nesting nesting, JsonNode value) {
    countChild();
    Set<ValueSink> sinks = new LinkedHashSet<>();
    sinks.add(holder.sinks().getFirst().child(path, value));
    sinks.addAll(nesting.inParent() ? holder.sinks() : List.of());
    sinks.addAll(nesting.inRoot() ? listing.sinks() : List.of());
    return new Holder(path + ".", List.copyOf(sinks), holder);
  }

  private void readChild(Mapped.Branch parent, String name, JsonNode value) {
    Mapped child = parent.children().get(name);
    if (child == null || child.since() > version) {
      unknown.found(parent, name, value);
      return;
    }
    switch (child) {
      case Mapped.Branch object -> read(object, value);
      case Mapped.Leaf field -> readValues(field, value);
    }
  }

  private void readValues(Mapped.Leaf field, JsonNode value) {
    if (value.isArray()
        && !(field.type() instanceof FieldType.Geo && GeoPoint.isPair(value))
        && !(field.type() instanceof FieldType.Vector)) {
      value.forEach(element -> readValues(field, element));
      return;
    }
    JsonNode whole = value.isObject() ? SourceWalker.gathered(value) : value;
    readValue(field, whole);
    for (int i = 0; i < field.copyTo().size() && copies && !spent; i++) {
      readValue(requireNonNull(schema.field(field.copyTo().get(i))), whole);
    }
  }

  private void readValue(Mapped.Leaf field, JsonNode given) {
    if (field.since() > version || spent) {
      return;
    }
    JsonNode value = given.isNull() ? field.nullValue() : given;
    try {
      budget.step(VALUE_STEPS);
      if (field.type() instanceof FieldType.Range) {
        countChild();
      }
      if (value != null && !tooCostly.contains(field.path())) {
        int chars = field.path().length() + (value.isTextual() ? value.textValue().length() : 0);
        for (ValueSink sink : holder.of(field.path()).sinks()) {
          budget.step(chars);
          sink.read(field, value);
        }
      }
    } catch (IllegalArgumentException e) {
      if (strict && !field.ignoreMalformed()) {
        throw unfit(field, e.getMessage());
      }
    } catch (Budget.Exceeded e) {
      if (strict) {
        throw unfit(field, e.reason());
      }
      if (tooCostly.isEmpty()) {
        LOG.warn("A stored listing is indexed in part, as {}. [_redefine] names it.", e.reason());
      }
      tooCostly.add(field.path());
      spent = !budget.renew();
    }
    for (Mapped.Leaf subField : field.subFields()) {
      if (field.type() instanceof FieldType.Completion
          && !(subField.type() instanceof FieldType.Completion)
          && given.isObject()) {
        Suggestion.inputs(given).forEach(input -> readValue(subField, input));
      } else {
        readValue(subField, given);
      }
    }
  }

  private static ApiException unfit(Mapped.Leaf field, @Nullable String why) {
    return error(
        "failed to parse field [%s] of type [%s]: %s"
            .formatted(field.path(), field.type().name(), why));
  }

  private static ApiException error(String reason) {
    return new ApiException(400, MappingParser.ERROR, reason);
  }
}
