package io.evenkeel.schema;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.schema.value.GeoPoint;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.util.BytesRef;

/**
 * A listing's values as the search index holds them: see {@link LuceneLayout}. It is filled by one
 * thread, and is not changed afterwards.
 */
public final class AnalysedListing implements ValueSink {
  /** One field's stored numbers or encoded points, in the order given. */
  public record Numbers(String field, boolean points, LongArrayList values) {}

  private final Map<String, FieldTokens> tokens = new HashMap<>();
  private final Map<String, Numbers> numbers = new HashMap<>();

  AnalysedListing() {}

  /** The text and keyword fields that have a value. */
  public Collection<FieldTokens> tokens() {
    return tokens.values();
  }

  public Collection<Numbers> numbers() {
    return numbers.values();
  }

  @Override
  public void text(String field, Analyzer analyzer, String text) {
    FieldTokens into = tokens.computeIfAbsent(field, _ -> new FieldTokens(field, true, text));
    into.endValue(Tokens.forEachPositioned(analyzer, text, into::add));
  }

  @Override
  public void term(String field, FieldType.Exact type, String term) {
    tokens
        .computeIfAbsent(field, _ -> new FieldTokens(field, false, term))
        .add(new BytesRef(term), 1);
  }

  @Override
  public void number(String field, long stored) {
    add(field, false, stored);
  }

  @Override
  public void point(String field, GeoPoint point) {
    long latitude = GeoEncodingUtils.encodeLatitude(point.latitude());
    int longitude = GeoEncodingUtils.encodeLongitude(point.longitude());
    add(field, true, latitude << 32 | Integer.toUnsignedLong(longitude));
  }

  private void add(String field, boolean points, long value) {
    numbers
        .computeIfAbsent(field, _ -> new Numbers(field, points, new LongArrayList(1)))
        .values
        .add(value);
  }
}
