package io.evenkeel.index;

import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.MergedTerms;
import io.evenkeel.query.plan.TermStatistics;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The statistics of some segments, as if they were the whole cluster. */
public final class SegmentStatistics implements TermStatistics {
  private record Field(MergedTerms.Sums sums, Map<String, Integer> docFreqs) {}

  private final Map<String, Field> fields = new HashMap<>();
  private final List<LiveSegment> segments;

  /** It reads a field when first asked about it, so the segments must still be held then. */
  public SegmentStatistics(List<LiveSegment> segments) {
    this.segments = Children.withAllWithin(segments);
  }

  private Field field(String name) {
    return fields.computeIfAbsent(
        name,
        _ -> {
          Map<String, Integer> docFreqs = new LinkedHashMap<>();
          MergedTerms.Visitor counter = (term, count) -> docFreqs.put(term.utf8ToString(), count);
          return new Field(MergedTerms.visit(segments, name, counter), docFreqs);
        });
  }

  @Override
  public long docCount(String field) {
    return field(field).sums.listings();
  }

  @Override
  public long sumTotalTermFreq(String field) {
    return field(field).sums.tokens();
  }

  @Override
  public long docFreq(String field, String term) {
    return field(field).docFreqs.getOrDefault(term, 0);
  }

  @Override
  public Collection<String> terms(String field) {
    return field(field).docFreqs.keySet();
  }
}
