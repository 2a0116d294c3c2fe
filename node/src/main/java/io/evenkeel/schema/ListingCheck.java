package io.evenkeel.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.schema.Schema.Checked;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.json.StrictJson;

/** Checks a new listing under its schema, the fields that it brings and the next edition. */
final class ListingCheck {
  private final Schema schema;
  private final byte[] source;

  ListingCheck(Schema schema, byte[] source) {
    this.schema = schema;
    this.source = source;
  }

  /** It is checked under all its new fields, so that a bad listing never changes the mapping. */
  Checked run() {
    Checked checked = underBothEditions();
    if (checked.newFields() == null) {
      return checked;
    }
    ObjectNode found = StrictJson.newObject();
    ObjectNode forNext = StrictJson.newObject();
    // What is in an object that a template has mapped is seen only in the round after.
    for (int round = 0; checked.newFields() != null; round++) {
      if (round > 2 * MappingMerge.MAX_DEPTH) {
        throw new IllegalStateException("a listing's new fields do not come to an end");
      }
      JsonNode more = checked.newFields();
      if (more.has(Definitions.FOR_NEXT)) {
        MappingMerge.within(requireNonNull(schema.next()).analyzers())
            .merge(forNext, more.get(Definitions.FOR_NEXT));
        found.set(Definitions.FOR_NEXT, forNext);
      } else {
        MappingMerge.within(schema.analyzers()).merge(found, more);
      }
      byte[] text =
          schema.changed().mergedDynamic(found, 0).without("aliases").toString().getBytes(UTF_8);
      var grown = new Schema(StrictJson.object(text, MappingParser.ERROR));
      checked = new ListingCheck(grown, source).underBothEditions();
    }
    return new Checked(checked.words(), checked.analysis(), found);
  }

  /** Its new fields are those of the first edition that has any, by that one's own rules. */
  private Checked underBothEditions() {
    Checked checked = schema.sources().within(Budget.For.LISTING, this::underKnownFields);
    return checked.newFields() == null ? underNextEdition(checked) : checked;
  }

  /** If it finds new fields, it gives nothing else. */
  private Checked underKnownFields() {
    var values = new ValueCollector();
    var unknown = new DynamicFields(schema);
    new ListingReader(schema, Integer.MAX_VALUE, true, values, unknown)
        .read(schema.root(), Sources.parseSource(source));
    return unknown.inferred() == null
        ? passed(values.finish())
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
          unmapped == null ? null : StrictJson.newObject().set(Definitions.FOR_NEXT, unmapped));
    } catch (ApiException e) {
      throw new ApiException(
          e.status(),
          e.type(),
          "under the definition that the index is changing to, " + e.reason());
    }
  }

  private Checked passed(AnalysedListing analysed) {
    return new Checked(
        analysed.words(schema.wordSpace()).hashes(), schema.pack(analysed, source.length), null);
  }
}
