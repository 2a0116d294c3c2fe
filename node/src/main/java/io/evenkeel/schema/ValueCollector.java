package io.evenkeel.schema;

import com.carrotsearch.hppc.LongArrayList;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.evenkeel.schema.analysis.Budget;
import io.evenkeel.schema.value.GeoPoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.geo.GeoEncodingUtils;
import org.apache.lucene.util.BytesRef;

/** Makes an {@link AnalysedListing}, on one thread. */
final class ValueCollector implements ValueSink {
  private record Numbers(boolean points, LongArrayList values) {}

  // What the budget is charged, beside a distinct term's own bytes.
  private static final int TOKEN_BYTES = 8;
  private static final int TERM_BYTES = 32;
  private static final int FIELD_BYTES = 96;

  private final Budget budget = Budget.current();
  private final Map<String, TokenCollector> tokens = new LinkedHashMap<>();
  private final Map<String, Numbers> numbers = new LinkedHashMap<>();
  private final Map<String, float[]> vectors = new LinkedHashMap<>();
  private final Map<String, List<ValueCollector>> children = new LinkedHashMap<>();
  private final Predicate<String> paths;
  private JsonNode source = NullNode.getInstance();

  ValueCollector() {
    this(_ -> true);
  }

  /** One that leaves out the fields whose paths fail a test. */
  ValueCollector(Predicate<String> paths) {
    this.paths = paths;
  }

  @Override
  public void read(Mapped.Leaf field, JsonNode value) {
    if (paths.test(field.path())) {
      ValueSink.super.read(field, value);
    }
  }

  AnalysedListing finish() {
    return finishWithSources().values();
  }

  NestedObject finishWithSources() {
    Map<String, List<NestedObject>> objects = new LinkedHashMap<>();
    Map<String, List<AnalysedListing>> theirValues = new LinkedHashMap<>();
    children.forEach(
        (path, collectors) ->
            objects.put(path, collectors.stream().map(ValueCollector::finishWithSources).toList()));
    objects.forEach(
        (path, all) -> theirValues.put(path, all.stream().map(NestedObject::values).toList()));
    List<FieldTokens> termFields = new ArrayList<>(tokens.size());
    tokens.values().forEach(field -> termFields.add(field.finish()));
    List<AnalysedListing.Numbers> numberFields = new ArrayList<>(numbers.size());
    numbers.forEach(
        (name, field) ->
            numberFields.add(
                new AnalysedListing.Numbers(name, field.points, field.values.toArray())));
    return new NestedObject(
        source, new AnalysedListing(termFields, numberFields, vectors, theirValues), objects);
  }

  @Override
  public ValueSink child(String path, JsonNode object) {
    var child = new ValueCollector(paths);
    child.source = object;
    children.computeIfAbsent(path, _ -> new ArrayList<>()).add(child);
    return child;
  }

  @Override
  public void text(String field, FieldType.Text type, String text) {
    TokenCollector into = collector(field, FieldTokens.Kind.TEXT, text);
    into.startValue();
    into.endValue(
        type.gap()
            + Tokens.forEachPositioned(
                type.analyzer(), text, (term, increment) -> add(into, term, increment)));
  }

  @Override
  public void term(String field, FieldType.Exact type, String term) {
    var kind =
        type instanceof FieldType.Keyword ? FieldTokens.Kind.KEYWORD : FieldTokens.Kind.OTHER_EXACT;
    boolean isNew = add(collector(field, kind, term), new BytesRef(term), 1);
    if (!isNew && type instanceof FieldType.Bool(boolean repeats) && repeats) {
      number(LuceneLayout.REPEATS + field, Boolean.parseBoolean(term) ? 1 : 0);
    }
  }

  @Override
  public void hiddenTerm(String field, String term) {
    var bytes = new BytesRef(term);
    Tokens.checkLength(bytes.length);
    add(collector(field, FieldTokens.Kind.OTHER_EXACT, term), bytes, 1);
  }

  @Override
  public void vector(String field, float[] values) {
    budget.make(FIELD_BYTES + (long) Float.BYTES * values.length);
    if (vectors.putIfAbsent(field, values) != null) {
      throw new IllegalArgumentException("it takes only one vector");
    }
  }

  private boolean add(TokenCollector into, BytesRef term, int increment) {
    boolean isNew = into.add(term, increment);
    budget.make(TOKEN_BYTES + (isNew ? TERM_BYTES + term.length : 0));
    return isNew;
  }

  private TokenCollector collector(String field, FieldTokens.Kind kind, String firstValue) {
    return tokens.computeIfAbsent(
        field,
        _ -> {
          // It starts with room for its first value, whatever terms that turns out to have.
          budget.make(FIELD_BYTES + Math.min(firstValue.length(), 1 << 16));
          return new TokenCollector(field, kind, firstValue);
        });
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
    budget.make(TOKEN_BYTES + (numbers.containsKey(field) ? 0 : FIELD_BYTES));
    numbers
        .computeIfAbsent(field, _ -> new Numbers(points, new LongArrayList(1)))
        .values
        .add(value);
  }
}
