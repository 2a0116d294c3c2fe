package io.evenkeel.tools.load;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.FieldNames;
import io.evenkeel.tools.client.Terminal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The first pass over a file: its fields by dotted path, and whether it is fit to load at all. */
final class FileSurvey implements Consumer<FileRow> {
  static final int MAX_FIELDS = 1000;
  private static final int MAX_SAMPLE = 32;

  private final Map<String, FieldSurvey> fields = new LinkedHashMap<>();
  private final List<String> notes = new ArrayList<>();
  private FileRow.Columns columns = new FileRow.Columns(List.of(), List.of(), ',');
  private Set<String> extensions = Set.of();
  private final Set<String> respelled = new HashSet<>();
  private final List<FileRow.Listing> sample = new ArrayList<>();
  private long sampleStep = 1;
  private long listings;
  private long withIds;
  private long deleted;
  private boolean hasHits;
  private @Nullable String origin;
  private boolean mixesOrigins;
  private long unreadable;
  private FileRow.@Nullable Unreadable firstUnreadable;
  private FileRow.@Nullable ExportStart exportStart;
  private FileRow.@Nullable ExportEnd exportEnd;

  @Override
  public void accept(FileRow row) {
    switch (row) {
      case FileRow.Listing listing -> {
        listings++;
        withIds += listing.id() == null ? 0 : 1;
        if (exportStart == null) {
          mixesOrigins |= origin != null && !origin.equals(listing.origin());
          origin = listing.origin();
          hasHits = hasHits || listing.stored() != null;
          addFields(listing, "", listing.fields());
          addRespelled(listing);
          addToSample(listing);
        }
      }
      case FileRow.Unreadable bad -> {
        unreadable++;
        firstUnreadable = firstUnreadable == null ? bad : firstUnreadable;
      }
      case FileRow.Deleted _ -> deleted++;
      case FileRow.Columns given -> columns = given;
      case FileRow.Extensions given -> extensions = given.fields();
      case FileRow.Note note -> notes.add(note.text());
      case FileRow.ExportStart start -> exportStart = start;
      case FileRow.ExportEnd end -> exportEnd = end;
    }
  }

  void requireLoadable() {
    if (exportStart != null) {
      if (exportEnd == null || exportEnd.rows() != rows()) {
        throw new CommandException("This export is incomplete, so nothing was loaded.");
      }
    } else if (firstUnreadable != null && unreadable > listings + deleted) {
      throw new CommandException(
          "Most rows cannot be read (line %d: %s); try --format, --separator or --skip-lines."
              .formatted(firstUnreadable.line(), firstUnreadable.reason()));
    } else if (listings + deleted == 0) {
      throw new CommandException("The file has no listings.");
    }
  }

  /** In the order of their first appearance. An export has none: it brings its own mapping. */
  Map<String, FieldSurvey> fields() {
    return Collections.unmodifiableMap(fields);
  }

  /** The index that the file is an export of, as it was at the end. */
  ExportFormat.@Nullable Index exported() {
    if (exportStart == null) {
      return null;
    }
    return exportEnd == null || exportEnd.index() == null ? exportStart.index() : exportEnd.index();
  }

  /** The listings, the deleted ids and the rows that cannot be read. */
  long rows() {
    return listings + deleted + unreadable;
  }

  /** Whether any row is a search hit, whose values are not respelled. */
  boolean hasHits() {
    return hasHits;
  }

  /** Whether any hit names its index or routing. */
  boolean namesOrigins() {
    return mixesOrigins || (origin != null && !origin.isEmpty());
  }

  /** Whether its hits come from several indexes or routings. */
  boolean mixesOrigins() {
    return mixesOrigins;
  }

  /** Whether any row has an {@code _id}. */
  boolean bringsIds() {
    return withIds > 0;
  }

  /** Whether any row has no {@code _id}. */
  boolean lacksIds() {
    return withIds < listings;
  }

  /** Whether it is a table with semicolons, as spreadsheets write where decimals have commas. */
  boolean hasSemicolons() {
    return columns.separator() == ';';
  }

  /** Whether XML has the field in another namespace than its listings. */
  boolean isExtension(String field) {
    return extensions.contains(field);
  }

  /** Whether it is a table with an {@code _id} column, other than that field. */
  boolean hasIdColumnBeside(String field) {
    int own = columns.headings().indexOf(Ids.OWN);
    return own >= 0 && has(columns.fields().get(own)) && !columns.fields().get(own).equals(field);
  }

  /** Whether an earlier release read some value of the field otherwise. */
  boolean isRespelled(String field) {
    return respelled.contains(field);
  }

  /** Some of the listings that are no hits, from all over the file. */
  List<FileRow.Listing> sample() {
    return sample;
  }

  private void addToSample(FileRow.Listing row) {
    if (row.stored() == null && (listings - 1) % sampleStep == 0) {
      sample.add(row);
    }
    if (sample.size() == MAX_SAMPLE) {
      for (int i = 1; i < sample.size(); i++) {
        sample.remove(i); // Every second one goes.
      }
      sampleStep *= 2;
    }
  }

  private void addRespelled(FileRow.Listing row) {
    if (row.former() != null) {
      row.former()
          .forEachEntry(
              (name, value) -> {
                if (!value.asText().equals(row.fields().path(name).asText())) {
                  respelled.add(name);
                }
              });
    }
  }

  /** Finds a field by its heading in a table, by its name, or by another spelling of that. */
  String requireField(String option, String name) {
    int column = columns.headings().indexOf(name);
    String path = column >= 0 ? columns.fields().get(column) : name;
    if (column < 0 && !has(name) && !name.equals(Ids.OWN)) {
      String respelled = Headings.fieldName(name);
      List<String> usual = columns.headings().stream().map(Headings::fieldName).toList();
      int alike = usual.indexOf(respelled);
      if (alike == usual.lastIndexOf(respelled)) {
        path = alike < 0 ? respelled : columns.fields().get(alike);
      }
    }
    if (!has(path)) {
      throw new CommandException(
          "%s names %s, but the file's fields are: %s."
              .formatted(
                  option, Quote.of(name), Terminal.plain(String.join(", ", fields.keySet()), 500)));
    }
    return path;
  }

  private boolean has(String key) {
    return fields.containsKey(FieldNames.of(key));
  }

  List<String> notes() {
    return notes;
  }

  private void addFields(FileRow.Listing row, String prefix, JsonNode object) {
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      String name = FieldNames.of(field.getKey());
      for (int dot = name.indexOf('.'); dot > 0; dot = name.indexOf('.', dot + 1)) {
        addObject(row, prefix + name.substring(0, dot)); // To a cluster, "a.b" is b inside a.
      }
      add(row, prefix + name, field.getValue());
    }
  }

  private void addObject(FileRow.Listing row, String path) {
    if (!isSurplus(row, path)) {
      field(path).addObject(row.line());
    }
  }

  /** A cluster has stored a hit, so its mapping may leave out the keys that are too many. */
  private boolean isSurplus(FileRow.Listing row, String path) {
    return row.stored() != null && fields.size() == MAX_FIELDS && !fields.containsKey(path);
  }

  private void add(FileRow.Listing row, String path, JsonNode value) {
    if (isSurplus(row, path)) {
      return;
    }
    if (value.isArray()) {
      value.forEach(element -> add(row, path, element));
      Optional.ofNullable(fields.get(path)).ifPresent(FieldSurvey::markListed);
    } else if (value.isObject()) {
      // A point's parts are surveyed too, in case other values here turn out to be plain objects.
      if (Values.isPoint(value)) {
        field(path).add(row, value);
      } else if (!value.isEmpty() || row.stored() != null) {
        addObject(row, path);
      }
      addFields(row, path + ".", value);
    } else if (!value.isNull()) {
      field(path).add(row, value);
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
