package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema.Checked;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.StrictJson;
import org.jspecify.annotations.Nullable;

/** Checks a new listing under its schema, the fields that it brings and the next edition. */
final class ListingCheck {
  private final Schema schema;
  private final byte[] source;

  ListingCheck(Schema schema, byte[] source) {
    this.schema = schema;
    this.source = source;
  }

  Checked run() {
    Checked checked = schema.sources().within(Budget.For.LISTING, this::underKnownFields);
    checked = checked.newFields() == null ? underNextEdition(checked) : checked;
    JsonNode newFields = checked.newFields();
    if (newFields == null) {
      return checked;
    }

    // Checked under its new fields too, so that a bad listing never changes the mapping.
    byte[] text =
        schema.changed().mergedDynamic(newFields, 0).without("aliases").toString().getBytes(UTF_8);
    var grown = new Schema(StrictJson.object(text, MappingParser.ERROR));
    checked = passed(grown.sources().analyseStrictly(source, Integer.MAX_VALUE), newFields);
    return new ListingCheck(grown, source).underNextEdition(checked);
  }

  /** If it finds new fields, it gives nothing else. */
  private Checked underKnownFields() {
    var values = new ValueCollector();
    var unknown = new DynamicFields(schema);
    new ListingReader(schema, Integer.MAX_VALUE, true, values, unknown)
        .read(schema.root(), Sources.parseSource(source));
    return unknown.inferred() == null
        ? passed(values.finish(), null)
        : new Checked(new long[0], new byte[0], unknown.inferred());
  }

  private Checked underNextEdition(Checked checked) {
    Schema next = schema.next();
    if (next == null) {
      return checked;
    }
    try {
      var trial = new TrialReading(next, source, Integer.MAX_VALUE, true);
      JsonNode unmapped = trial.unmapped();
      return new Checked(
          schema.counted().size() == 1
              ? checked.words()
              : Sources.both(checked.words(), trial.analysed().words(next.wordSpace()).hashes()),
          checked.analysis(),
          checked.newFields() == null && unmapped != null
              ? StrictJson.newObject().set(Definitions.FOR_NEXT, unmapped)
              : checked.newFields());
    } catch (ApiException e) {
      throw new ApiException(
          e.status(),
          e.type(),
          "under the definition that the index is changing to, " + e.reason());
    }
  }

  private Checked passed(AnalysedListing analysed, @Nullable JsonNode newFields) {
    return new Checked(
        analysed.words(schema.wordSpace()).hashes(),
        schema.pack(analysed, source.length),
        newFields);
  }
}
