package io.evenkeel.statistics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenkeel.query.plan.TermStatistics;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.Hashes;
import io.evenkeel.wire.MalformedException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** The part of some statistics that one search asks for, small enough for a client to carry. */
public final class Extract {
  private static final Codec<TermCounts> CODEC = Codec.of(TermCounts.class);
  private static final Codec<RareCounts> RARE_CODEC = Codec.of(RareCounts.class);

  private Extract() {}

  /** Packs all that the parsing asks. It gives the same plan on those alone. */
  public static byte[] of(Statistics whole, Consumer<TermStatistics> parsing) {
    var asked = new Asked(whole, new TreeMap<>());
    parsing.accept(asked);
    Map<String, FieldCounts> fields = new TreeMap<>();
    var rareKeys = new TreeSet<Long>();
    asked.byField.forEach(
        (field, terms) -> {
          var out = new ByteWriter();
          for (String term : terms) {
            if (whole.isPublished(field, term)) {
              FieldCounts.pack(out, term.getBytes(UTF_8), whole.docFreq(field, term));
            } else {
              rareKeys.add(KeyedCounts.key(Hashes.of(field), Hashes.of(term)));
            }
          }
          fields.put(
              field,
              new FieldCounts(
                  whole.docCount(field), whole.sumTotalTermFreq(field), out.toByteArray()));
        });
    byte[] spelled = CODEC.encode(new TermCounts(fields, whole.floor()));
    RareCounts rare = whole.rareCountsOf(rareKeys);
    return rare == null ? spelled : RARE_CODEC.encodeAfter(spelled, rare);
  }

  /** A hash of the fields and terms that the parsing asks for, when it knows no count. */
  public static long hashOfWords(Consumer<TermStatistics> parsing) {
    var asked = new Asked(Statistics.NONE, new TreeMap<>());
    parsing.accept(asked);
    long hash = 0;
    for (var field : asked.byField.entrySet()) {
      hash = 31 * hash + Hashes.of(field.getKey());
      hash = 31 * hash + field.getValue().stream().mapToLong(Hashes::of).sum();
    }
    return hash;
  }

  /** Throws a {@link MalformedException} for bytes that hold no possible counts. */
  public static Statistics read(byte[] packed) {
    var in = new ByteReader(packed);
    TermCounts counts = CODEC.read(in);
    RareCounts rare =
        in.remaining() == 0
            ? null
            : RARE_CODEC.decodeFrom(in.position(), packed, Integer.MAX_VALUE);
    for (FieldCounts field : counts.fields().values()) {
      checkCount(field.docCount());
      checkCount(field.sumTotalTermFreq());
      field.forEach((_, docFreq) -> checkCount(docFreq));
    }
    return new Statistics(new Published(0, counts, 0, rare));
  }

  private static void checkCount(long count) {
    if (count < 0) {
      throw new MalformedException("a count is negative");
    }
  }

  /** A parser weighs each term that it takes from {@link #terms}, so those are noted too. */
  private record Asked(Statistics whole, Map<String, Set<String>> byField)
      implements TermStatistics {
    private Set<String> note(String field) {
      return byField.computeIfAbsent(field, _ -> new HashSet<>());
    }

    @Override
    public long docCount(String field) {
      note(field);
      return whole.docCount(field);
    }

    @Override
    public long sumTotalTermFreq(String field) {
      note(field);
      return whole.sumTotalTermFreq(field);
    }

    @Override
    public long docFreq(String field, String term) {
      note(field).add(term);
      return whole.docFreq(field, term);
    }

    @Override
    public boolean mayExist(String field, String term) {
      note(field).add(term);
      return whole.mayExist(field, term);
    }

    @Override
    public Collection<String> terms(String field) {
      return whole.terms(field);
    }
  }
}
