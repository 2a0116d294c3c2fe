package io.evenkeel.placement.counts;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import com.carrotsearch.hppc.IntHashSet;
import com.carrotsearch.hppc.LongIntHashMap;
import io.evenkeel.index.Edition;
import io.evenkeel.index.HeldListings;
import io.evenkeel.index.segment.Batch;
import io.evenkeel.index.segment.Children;
import io.evenkeel.index.segment.GroupFilter;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.index.segment.Uninverted;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.placement.steering.CountedEdition;
import io.evenkeel.placement.steering.ServedWord;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.Schema;
import io.evenkeel.wire.Hashes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.function.IntPredicate;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** Finds them in the postings of this server's search index, where every member has them all. */
final class PostingsFinder implements WordFinder {
  private static final Comparator<Found> STORE_ORDER =
      Comparator.comparing(Found::hash, Long::compareUnsigned).thenComparing(Found::id);

  private static final int MOST_REMEMBERED_WORDS = 1_000;

  private final ShareCounter.Holdings holdings;
  private final MapSource maps;

  /** A word is known by its key alone, so finding its term takes a pass over a field's terms. */
  private final Map<TermField, LongIntHashMap> termNumbers =
      Collections.synchronizedMap(new WeakHashMap<>());

  PostingsFinder(ShareCounter.Holdings holdings, MapSource maps) {
    this.holdings = holdings;
    this.maps = maps;
  }

  @Override
  public @Nullable List<Found> find(
      int group, IndexInfo index, Set<ServedWord> words, long firstHash) {
    var lookup = new Lookup(group, firstHash);
    holdings.read(
        CountedEdition.editionsOf(List.of(index)),
        lent -> CountedEdition.of(index).forEach(edition -> lookup.add(edition, lent, words)));
    return lookup.complete ? new ArrayList<>(lookup.found) : null;
  }

  /** Adds those of a segment's slots whose field has any of the terms. */
  private interface Marker {
    void mark(TermField field, int[] terms, int slots, Slots having);
  }

  private final class Lookup {
    final Set<Found> found = new TreeSet<>(STORE_ORDER);
    boolean complete = true;

    private final int group;
    private final long firstHash;
    private final Postings.Buffer postings = new Postings.Buffer();
    private final BytesRefBuilder buffer = new BytesRefBuilder();

    Lookup(int group, long firstHash) {
      this.group = group;
      this.firstHash = firstHash;
    }

    void add(CountedEdition edition, Map<Edition, HeldListings> lent, Set<ServedWord> words) {
      HeldListings held = lent.get(edition.edition());
      if (held == null || !held.positions().containsKey(group)) {
        complete = false;
        return;
      }
      GroupFilter ofGroup = GroupFilter.of(maps.current().ranges(), group);
      words.stream()
          .filter(word -> word.isIn(edition.wordSpace()))
          .collect(groupingBy(ServedWord::server, mapping(ServedWord::word, toSet())))
          .forEach(
              (server, keys) -> {
                GroupFilter share = ofGroup.ownedAs(owner -> owner.server() == server);
                held.segments().forEach(live -> add(live, share, edition.schema(), keys));
              });
    }

    private void add(LiveSegment live, GroupFilter share, Schema schema, Set<Long> keys) {
      Segment segment = live.segment();
      IntPredicate picked = share.in(segment);
      if (picked == null) {
        return;
      }
      boolean all = keys.contains(SteeredWords.EVERY_LISTING);
      if (!all && !segment.isResident()) {
        complete = false;
        return;
      }
      Marker marker =
          segment instanceof Uninverted ? PostingsFinder::markByTokens : this::markByPostings;
      Slots having = all ? live.slots() : having(segment, schema, keys, marker);
      for (int slot = 0; slot < segment.size(); slot++) {
        if (having.has(slot) != 0 && live.isLive(slot) && picked.test(slot)) {
          BytesRef id = segment.id(slot, buffer);
          long hash = Hashes.of(id.bytes, id.offset, id.length);
          if (Long.compareUnsigned(hash, firstHash) >= 0) {
            found.add(new Found(id.utf8ToString(), hash, segment.seqNo(slot)));
          }
        }
      }
    }

    /** The slots that have any of the words, themselves or in their nested objects. */
    private Slots having(Segment segment, Schema schema, Set<Long> keys, Marker marker) {
      var any = new Slots(segment.size());
      for (FieldWords field : FieldWords.in(segment, schema)) {
        int[] terms = termsOf(field, keys);
        if (terms.length > 0) {
          marker.mark(field.terms(), terms, segment.size(), any);
        }
      }
      for (List<Children> ofPath : segment.children().values()) {
        for (Children objects : ofPath) {
          objects.addParents(having(objects.segment(), schema, keys, marker), any, new Batch());
        }
      }
      return any;
    }

    private void markByPostings(TermField field, int[] terms, int slots, Slots having) {
      Slots all = Slots.range(0, slots);
      var one = new Slots(slots);
      for (int term : terms) {
        field.postings(term, postings).match(all, one);
        having.or(one);
      }
    }
  }

  /** For a delta without postings. That is still far cheaper than analysing its listings. */
  private static void markByTokens(TermField field, int[] terms, int slots, Slots having) {
    IntHashSet wanted = IntHashSet.from(terms);
    var buffer = new TokenBuffer();
    for (int slot = 0; slot < Math.min(slots, field.slots()); slot++) {
      IntsRef tokens = field.tokens(slot, buffer);
      for (int at = tokens.offset; at < tokens.offset + tokens.length; at++) {
        if (wanted.contains(tokens.ints[at])) {
          having.add(slot / Long.SIZE, 1L << slot);
          break;
        }
      }
    }
  }

  /** The numbers of the field's terms that are among these words. */
  private int[] termsOf(FieldWords field, Set<Long> keys) {
    LongIntHashMap numbers = termNumbers.computeIfAbsent(field.terms(), _ -> new LongIntHashMap());
    synchronized (numbers) {
      if (numbers.size() > MOST_REMEMBERED_WORDS) {
        numbers.clear();
      }
      if (!keys.stream().allMatch(numbers::containsKey)) {
        var looked = new LongIntHashMap(numbers);
        keys.forEach(key -> looked.putIfAbsent(key, TermField.NO_TERM));
        lookUp(field, looked);
        numbers.putAll(looked);
      }
      return keys.stream().mapToInt(numbers::get).filter(n -> n != TermField.NO_TERM).toArray();
    }
  }

  private static void lookUp(FieldWords field, LongIntHashMap numbers) {
    var word = new BytesRefBuilder();
    long[] key = {0};
    field
        .terms()
        .findAll(
            term -> {
              key[0] = field.keyOf(term, word);
              return numbers.containsKey(key[0]);
            },
            number -> numbers.put(key[0], number));
  }
}
