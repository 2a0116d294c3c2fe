package io.evenkeel.tools.load;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.SpelledDecimals;
import io.evenkeel.tools.client.ClientJson;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads JSON Lines and JSON arrays. */
final class JsonRows {
  /** Keeps every digit of a decimal, and refuses a repeated key rather than drop one value. */
  static final ObjectReader EXACT =
      ClientJson.MAPPER
          .reader()
          .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .with(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);

  private static final ObjectReader ONE_VALUE =
      EXACT.with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final Verbatim text;
  private final JsonParser parser;
  private final OtherLists others = new OtherLists();

  /** Of several paths, those that no object has had yet. One of them may be misspelled. */
  private final Set<String> unseen = new LinkedHashSet<>();

  private final long skipped;
  private final Consumer<FileRow> sink;

  private JsonRows(Reader source, long skipped, Consumer<FileRow> sink) throws IOException {
    text = new Verbatim(source);
    parser = new SpelledDecimals(EXACT.createParser(text));
    this.skipped = skipped;
    this.sink = sink;
  }

  /** JSON that is known to be well formed, with its numbers as they are written. */
  static JsonNode parse(byte[] json) {
    try {
      return object(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** One object, with its numbers as they are written. */
  static ObjectNode object(byte[] json) throws IOException {
    try (JsonParser spelled = new SpelledDecimals(EXACT.createParser(json))) {
      return ONE_VALUE.readValue(spelled, ObjectNode.class);
    }
  }

  /** One object a line. A broken line spoils only itself. */
  static void readLines(BufferedReader text, long skipped, Consumer<FileRow> sink)
      throws IOException {
    long line = skipped;
    for (String json = text.readLine(); json != null; json = text.readLine()) {
      line++;
      if (!json.isBlank()) {
        sink.accept(parseLine(line, json));
      }
    }
  }

  /**
   * An array of objects, or objects one after another, laid out in any way.
   *
   * @param rows the fields of each object that hold its listings, or {@link Envelope#NONE}
   * @return the lists that were passed over
   */
  static OtherLists readDocument(
      Reader text, List<String> rows, long skipped, Consumer<FileRow> sink) throws IOException {
    var reader = new JsonRows(text, skipped, sink);
    rows.stream()
        .filter(path -> rows.size() > 1 && !path.contains("*"))
        .forEach(reader.unseen::add);
    reader.readAll(
        rows.stream()
            .map(path -> path.equals(Envelope.NONE) ? List.<String>of() : parts(path))
            .toList());
    if (!reader.unseen.isEmpty()) {
      throw new CommandException(
          "--rows names " + Quote.all(reader.unseen) + ", which the file lacks.");
    }
    return reader.others;
  }

  private static List<String> parts(String path) {
    return List.of(path.split("\\.", -1));
  }

  private void readAll(List<List<String>> paths) throws IOException {
    try (parser) {
      while (parser.nextToken() != null) {
        readValues("", paths);
      }
    } catch (JacksonException e) {
      JsonLocation where = e.getLocation() == null ? parser.currentLocation() : e.getLocation();
      throw new CommandException(
          "Line %d, column %d is not JSON: %s."
              .formatted(skipped + where.getLineNr(), where.getColumnNr(), cause(e)),
          e);
    }
  }

  /** Reads the value at which the parser stands, or each element of an array of any depth. */
  private void readValues(String prefix, List<List<String>> paths) throws IOException {
    if (parser.isExpectedStartArrayToken()) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        readValues(prefix, paths);
      }
    } else {
      readValue(prefix, paths);
    }
  }

  private void readValue(String prefix, List<List<String>> paths) throws IOException {
    long line = skipped + parser.currentTokenLocation().getLineNr();
    JsonStreamContext list = parser.getParsingContext();
    if (parser.currentToken().isScalarValue() && list.inArray() && list.getParent().inArray()) {
      sink.accept(new FileRow.Unreadable(line, "a list of values, where a listing is an object"));
      return;
    }
    if (paths.contains(List.<String>of()) || !parser.isExpectedStartObjectToken()) {
      text.begin(parser);
      JsonNode listing = EXACT.readTree(parser);
      if (!prefix.isEmpty()) {
        others.addListing(listing);
      }
      sink.accept(row(line, listing, () -> text.upTo(parser)));
      return;
    }
    boolean found = false;
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      // A name may itself have dots.
      String key = parser.currentName();
      List<String> name = parts(key);
      JsonToken value = parser.nextToken();
      var rest = new ArrayList<List<String>>();
      for (List<String> path : paths) {
        if (Collections.indexOfSubList(path, name) == 0) {
          rest.add(path.subList(name.size(), path.size()));
        } else if (path.getFirst().equals("*")
            && (path.size() == 1 ? value == JsonToken.START_ARRAY : value.isStructStart())) {
          rest.add(path.subList(1, path.size()));
        }
      }
      if (!rest.isEmpty()) {
        found = true;
        unseen.remove(prefix + key);
        readValues(prefix + key + ".", rest);
      } else if (admitsGaps(name.getFirst())) {
        sink.accept(new FileRow.Unreadable(line, "this reply is partial, so it may lack listings"));
      } else {
        others.skip(parser, prefix + key);
      }
    }
    if (!found) {
      sink.accept(
          new FileRow.Unreadable(
              line,
              "it has no "
                  + Quote.all(paths.stream().map(path -> String.join(".", path)).toList())));
    }
  }

  /** Whether the parser stands at the part of a search's reply that says that hits are missing. */
  private boolean admitsGaps(String name) throws IOException {
    return switch (name) {
      case "timed_out" -> parser.currentToken() == JsonToken.VALUE_TRUE;
      case "_shards" -> {
        // A shard with no running copy is not asked, and so has not failed.
        JsonNode shards = EXACT.readTree(parser);
        yield shards.path("failed").asInt() > 0
            || shards.path("successful").asInt() < shards.path("total").asInt();
      }
      default -> false;
    };
  }

  private static FileRow parseLine(long line, String json) throws IOException {
    try (JsonParser spelled = new SpelledDecimals(ONE_VALUE.createParser(json))) {
      return row(line, ONE_VALUE.readTree(spelled), () -> json);
    } catch (JacksonException e) {
      return new FileRow.Unreadable(line, "not JSON: " + cause(e));
    } catch (NumberFormatException e) {
      return new FileRow.Unreadable(line, "a number is out of range");
    }
  }

  private static FileRow row(long line, JsonNode json, Supplier<String> text) {
    if (!(json instanceof ObjectNode fields)) {
      return new FileRow.Unreadable(line, "not a JSON object");
    }
    JsonNode action = fields.size() == 1 ? fields.elements().next() : fields.missingNode();
    if (Stream.of("index", "create", "update", "delete").anyMatch(fields::has)
        && action.isObject()
        && (action.isEmpty() || action.has("_id") || action.has("_index"))) {
      throw new CommandException(
          "Line " + line + " is a _bulk action; send this file to /INDEX/_bulk instead.");
    }
    JsonExtensions.makePlain(fields, !ExportFormat.isLiteral(fields));
    FileRow exported = ExportFormat.read(line, fields, text);
    return exported != null ? exported : new FileRow.Listing(line, fields, fields.remove("_id"));
  }

  /** Jackson's message, without the advice for programmers that follows it. */
  private static String cause(JacksonException failure) {
    return failure.getOriginalMessage()
        .split(": enable|: not allowed| \\(?(for|start marker|bound|not rec)|\n", 2)[0];
  }
}
