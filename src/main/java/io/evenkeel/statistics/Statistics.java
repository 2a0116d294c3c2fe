package io.evenkeel.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.query.plan.TermStatistics;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** One published version of the counts, unpacked for a router's parser. */
public final class Statistics implements TermStatistics {
  /** Versions are above 0 and fit in this many bits, so that a paging cursor can carry one. */
  public static final int VERSION_BITS = 20;

  static final Statistics NONE = new Statistics(new Published(0, new TermCounts(Map.of(), 0)));

  private record Field(long docCount, long sumTotalTermFreq, Map<String, Long> docFreqs) {}

  private static final Field UNKNOWN = new Field(0, 0, Map.of());

  private final int version;
  private final long rareDocFreq;
  private final boolean complete;
  private final Map<String, Field> fields = new HashMap<>();

  Statistics(Published published) {

    version = published.version();
    rareDocFreq = Math.max(1, published.counts().floor() / 2);
    complete = published.counts().floor() == 0;
    published.counts().fields().forEach(this::unpack);
  }

  private void unpack(String name, FieldCounts counts) {
    Map<String, Long> docFreqs = new HashMap<>();
    counts.forEach((term, docFreq) -> docFreqs.put(new String(term, UTF_8), docFreq));
    fields.put(name, new Field(counts.docCount(), counts.sumTotalTermFreq(), docFreqs));
  }

  /** The version, or 0 before anything has been published. */
  public int version() {
    return version;
  }

  @Override
  public long docCount(String field) {
    return fields.getOrDefault(field, UNKNOWN).docCount;
  }

  @Override
  public long sumTotalTermFreq(String field) {
    return fields.getOrDefault(field, UNKNOWN).sumTotalTermFreq;
  }

  @Override
  public long docFreq(String field, String term) {
    Field counts = fields.getOrDefault(field, UNKNOWN);
    Long docFreq = counts.docFreqs.get(term);
    return docFreq != null ? docFreq : Math.min(rareDocFreq, counts.docCount);
  }

  @Override
  public Collection<String> terms(String field) {
    return fields.getOrDefault(field, UNKNOWN).docFreqs.keySet();
  }

  @Override
  public boolean mayExist(String field, String term) {
    return !complete || terms(field).contains(term);
  }
}
