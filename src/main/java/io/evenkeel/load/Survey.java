package io.evenkeel.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.client.CommandException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The first pass over a file: its fields by dotted path, and whether it is fit to load at all. */
final class Survey implements Consumer<Row> {
  private static final int MAX_FIELDS = 1000;
  private static final int SAMPLE_ROWS = 20;

  private final Map<String, FieldSurvey> fields = new LinkedHashMap<>();
  private final List<String> notes = new ArrayList<>();
  private final List<Row.Listing> firstListings = new ArrayList<>();
  private boolean bringsIds;
  private long listings;
  private long unreadable;
  private Row.@Nullable Unreadable firstUnreadable;
  private Row.@Nullable ExportStart exportStart;
  private Row.@Nullable ExportEnd exportEnd;

  @Override
  public void accept(Row row) {
    switch (row) {
      case Row.Listing listing -> {
        listings++;
        if (firstListings.size() < SAMPLE_ROWS) {
          firstListings.add(listing);
        }
        bringsIds = bringsIds || listing.id() != null;
        if (exportStart == null) {
          addFields(listing.line(), "", listing.fields());
        }
      }
      case Row.Unreadable bad -> {
        unreadable++;
        firstUnreadable = firstUnreadable == null ? bad : firstUnreadable;
      }
      case Row.Note note -> notes.add(note.text());
      case Row.ExportStart start -> exportStart = start;
      case Row.ExportEnd end -> exportEnd = end;
    }
  }

  void requireLoadable() {
    if (exportStart != null) {
      if (exportEnd == null || exportEnd.listings() != listings + unreadable) {
        throw new CommandException("This export is incomplete, so nothing was loaded.");
      }
    } else if (firstUnreadable != null && unreadable > listings) {
      throw new CommandException(
          "Most rows cannot be read (line %d: %s); try --format, --separator or --skip-lines."
              .formatted(firstUnreadable.line(), firstUnreadable.reason()));
    } else if (listings == 0) {
      throw new CommandException("The file has no listings.");
    }
  }

  /** In the order of their first appearance. An export has none: it brings its own mapping. */
  Map<String, FieldSurvey> fields() {
    return Collections.unmodifiableMap(fields);
  }

  @Nullable JsonNode exportedDefinition() {
    JsonNode last = exportEnd == null ? null : exportEnd.definition();
    return exportStart == null || last != null ? last : exportStart.definition();
  }

  /** Whether any row has an {@code _id}. */
  boolean bringsIds() {
    return bringsIds;
  }

  List<Row.Listing> firstListings() {
    return firstListings;
  }

  List<String> notes() {
    return notes;
  }

  private void addFields(long line, String prefix, JsonNode object) {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      add(line, prefix + field.getKey(), field.getValue());
    }
  }

  private void add(long line, String path, JsonNode value) {
    if (value.isArray()) {
      value.forEach(element -> add(line, path, element));
    } else if (value.isObject()) {
      // A point's parts are surveyed too, in case other values here turn out to be plain objects.
      if (Values.isPoint(value)) {
        field(path).add(line, value);
      } else if (!value.isEmpty()) {
        field(path).addObject();
      }
      addFields(line, path + ".", value);
    } else if (!value.isNull()) {
      field(path).add(line, value);
    }
  }

  private FieldSurvey field(String path) {
    FieldSurvey field = fields.computeIfAbsent(path, FieldSurvey::new);
    if (fields.size() > MAX_FIELDS) {
      throw new CommandException(
          "The file has over %d different fields, such as %s."
              .formatted(MAX_FIELDS, Quote.of(path)));
    }
    return field;
  }
}
