package io.evenkeel.tools.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.tools.client.ClientJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A file after both passes: each row as "line: result", the inferred types, and what was shown. */
record Sample(List<String> rows, Map<String, String> types, String shown) {
  static final FieldPlan.Choices NO_CHOICES = new FieldPlan.Choices(Map.of(), null, null);

  static Sample read(Path folder, String text) throws IOException {
    return read(folder, text.getBytes(UTF_8), NO_CHOICES);
  }

  static Sample read(Path folder, byte[] bytes, FieldPlan.Choices choices) throws IOException {
    return read(folder, bytes, choices, Shape.DETECTED);
  }

  static Sample read(Path folder, String text, Shape shape) throws IOException {
    return read(folder, text.getBytes(UTF_8), NO_CHOICES, shape);
  }

  static Sample read(Path folder, byte[] bytes, FieldPlan.Choices choices, Shape shape)
      throws IOException {
    var file = new ListingFile(Files.write(folder.resolve("sample"), bytes), null, shape);
    var rows = new ArrayList<FileRow>();
    file.read("Reading", rows::add);
    var survey = new FileSurvey();
    rows.forEach(survey);
    survey.requireLoadable();
    var plan = new FieldPlan(survey, ClientJson.object(), choices, FieldPlan.Templates.UNKNOWN);
    Converter converter = plan.converter();
    var shown = new ByteArrayOutputStream();
    plan.show(new PrintStream(shown, true, UTF_8));
    List<String> results = rows.stream().flatMap(row -> result(row, converter)).toList();
    return new Sample(results, plan.additions(), shown.toString(UTF_8));
  }

  private static Stream<String> result(FileRow row, Converter converter) {
    if (row instanceof FileRow.Listing listing) {
      try {
        converter.convert(listing.fields());
      } catch (Converter.Misread e) {
        return Stream.of(listing.line() + ": " + e.getMessage());
      }
      return Stream.of(listing.line() + ": " + listing.fields().toString().replace('"', '\''));
    }
    return row instanceof FileRow.Unreadable bad
        ? Stream.of(bad.line() + ": " + bad.reason())
        : Stream.empty();
  }
}
