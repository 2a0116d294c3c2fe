package io.evenkeel.schema;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.schema.value.GeoPoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.util.BytesRef;

/** Makes an {@link AnalysedListing}, on one thread. */
final class ValueCollector implements ValueSink {
  private record Numbers(boolean points, LongArrayList values) {}

  private final Map<String, TokenCollector> tokens = new LinkedHashMap<>();
  private final Map<String, Numbers> numbers = new LinkedHashMap<>();

  AnalysedListing finish() {
    List<FieldTokens> termFields = new ArrayList<>(tokens.size());
    tokens.values().forEach(field -> termFields.add(field.finish()));
    List<AnalysedListing.Numbers> numberFields = new ArrayList<>(numbers.size());
    numbers.forEach(
        (name, field) ->
            numberFields.add(
                new AnalysedListing.Numbers(name, field.points, field.values.toArray())));
    return new AnalysedListing(termFields, numberFields);
  }

  @Override
  public void text(String field, Analyzer analyzer, String text) {
    TokenCollector into = collector(field, FieldTokens.Kind.TEXT, text);
    into.endValue(Tokens.forEachPositioned(analyzer, text, into::add));
  }

  @Override
  public void term(String field, FieldType.Exact type, String term) {
    var kind =
        type instanceof FieldType.Keyword ? FieldTokens.Kind.KEYWORD : FieldTokens.Kind.OTHER_EXACT;
    collector(field, kind, term).add(new BytesRef(term), 1);
  }

  private TokenCollector collector(String field, FieldTokens.Kind kind, String firstValue) {
    return tokens.computeIfAbsent(field, _ -> new TokenCollector(field, kind, firstValue));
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
        .computeIfAbsent(field, _ -> new Numbers(points, new LongArrayList(1)))
        .values
        .add(value);
  }
}
