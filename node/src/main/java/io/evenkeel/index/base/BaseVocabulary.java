package io.evenkeel.index.base;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.MergedTerms;
import io.evenkeel.index.segment.Prefetch;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/**
 * The terms of one field in a new base, and its listings' tokens in their new numbers. Keywords are
 * numbered in byte order, and text from its commonest term down, or as in a {@link Trunk} while
 * that is nearly as good.
 */
final class BaseVocabulary {
  /** A trunk's numbers must give pairs, and single units, to this part of what the best would. */
  private static final double NEARLY = 0.97;

  private static final int DEAD = -1;

  private final Seating seating;
  private final TermField[] fields;
  private final BytesRefBuilder bytes = new BytesRefBuilder();
  private final IntArrayList starts = IntArrayList.from(0);
  private final IntArrayList listingsByRank = new IntArrayList();

  /** For each source, the new number of each of its terms. */
  private final int[][] renumbering;

  private final MergedTerms.Sums sums;
  private final boolean text;
  private final FieldKeys keys;
  private final @Nullable Trunk trunk;
  private final int[] rankOfNumber;
  private final int[] numberOfRank;
  private final TokenBuffer buffer = new TokenBuffer();
  private final IntsRef renumbered = new IntsRef();

  BaseVocabulary(Seating seating, String name, Cancellation cancellation) {
    this.seating = seating;
    List<LiveSegment> sources = seating.sources();
    fields = sources.stream().map(s -> s.segment().terms(name)).toArray(TermField[]::new);
    text = Arrays.stream(fields).anyMatch(field -> field != null && field.isText());
    renumbering = new int[fields.length][];
    Arrays.setAll(renumbering, i -> new int[fields[i] == null ? 0 : fields[i].size()]);
    Arrays.stream(renumbering).forEach(ranks -> Arrays.fill(ranks, DEAD));
    sums = MergedTerms.visit(sources, name, new Collector(cancellation));
    int[] best = text ? commonestFirst() : IntStream.range(0, size()).toArray();
    FieldKeys fresh = text ? FieldKeys.ofText(size(), seating.size()) : new FieldKeys(size(), 0);
    Trunk largest = Trunk.of(seating, name);
    int[] kept = largest == null ? best : keeping(renumbering[largest.source()]);
    if (largest != null
        && fresh.canMakeDoWith(largest.paired())
        && isNearly(kept, best, largest.paired())
        && isNearly(kept, best, TokenUnits.SHORT_TERMS)) {
      largest.leaveTermsFrom(size());
      trunk = largest;
      keys = new FieldKeys(size(), largest.paired());
      rankOfNumber = kept;
    } else {
      trunk = null;
      keys = fresh;
      rankOfNumber = best;
    }
    numberOfRank = new int[size()];
    for (int number = 0; number < size(); number++) {
      numberOfRank[rankOfNumber[number]] = number;
    }
    for (int[] ranks : renumbering) {
      for (int i = 0; i < ranks.length; i++) {
        ranks[i] = ranks[i] == DEAD ? DEAD : numberOfRank[ranks[i]];
      }
    }
  }

  private final class Collector implements MergedTerms.Visitor {
    private final Cancellation cancellation;

    Collector(Cancellation cancellation) {
      this.cancellation = cancellation;
    }

    @Override
    public void from(int segment, int number) {
      renumbering[segment][number] = size();
    }

    @Override
    public void term(BytesRef term, int listings) {
      bytes.append(term);
      starts.add(bytes.length());
      listingsByRank.add(listings);
      cancellation.check();
    }
  }

  /** A counting sort of the ranks. */
  private int[] commonestFirst() {
    int[] next = new int[seating.size() + 2];
    for (int rank = 0; rank < size(); rank++) {
      next[seating.size() - listingsByRank.get(rank) + 1]++;
    }
    for (int i = 1; i < next.length; i++) {
      next[i] += next[i - 1];
    }
    int[] ranks = new int[size()];
    for (int rank = 0; rank < size(); rank++) {
      ranks[next[seating.size() - listingsByRank.get(rank)]++] = rank;
    }
    return ranks;
  }

  /** The ranks by number, where a source's terms keep theirs if they can and others fill gaps. */
  private int[] keeping(int[] ranksInSource) {
    int[] ranks = Arrays.copyOf(ranksInSource, size());
    Arrays.fill(ranks, Math.min(size(), ranksInSource.length), size(), DEAD);
    var numbered = new BitSet(size());
    Arrays.stream(ranks).filter(rank -> rank != DEAD).forEach(numbered::set);
    for (int number = 0, rank = -1; number < size(); number++) {
      if (ranks[number] == DEAD) {
        rank = numbered.nextClearBit(rank + 1);
        ranks[number] = rank;
      }
    }
    return ranks;
  }

  /** Whether the first terms of one numbering are nearly as common as those of the best. */
  private boolean isNearly(int[] ranks, int[] best, int first) {
    return postingsOf(ranks, first) >= NEARLY * postingsOf(best, first);
  }

  private long postingsOf(int[] ranks, int first) {
    return Arrays.stream(ranks, 0, Math.min(first, size())).mapToLong(listingsByRank::get).sum();
  }

  FieldKeys keys() {
    return keys;
  }

  /** Null unless its terms have kept their numbers. */
  @Nullable Trunk trunk() {
    return trunk;
  }

  boolean isText() {
    return text;
  }

  int size() {
    return listingsByRank.size();
  }

  /** How many of the new base's listings have a term. */
  private int listings(int number) {
    return listingsByRank.get(rankOfNumber[number]);
  }

  /** About how many of them a search sees, which is for one owner. */
  float searchedListings(int number) {
    return listings(number) * seating.largestShare();
  }

  MergedTerms.Sums sums() {
    return sums;
  }

  Contents.Dictionary write(FileWriter out) throws IOException {
    int[] listings = new int[size()];
    Arrays.setAll(listings, this::listings);
    return new Contents.Dictionary(
        out.section(MemorySegment.ofArray(bytes.bytes()).asSlice(0, bytes.length())),
        out.section(MemorySegment.ofArray(starts.buffer).asSlice(0, 4L * starts.size())),
        text ? out.section(MemorySegment.ofArray(numberOfRank)) : 0,
        out.section(MemorySegment.ofArray(listings)));
  }

  int numberAt(int rank) {
    return numberOfRank[rank];
  }

  /** Brings the bytes of every so many terms into the cache. */
  void touch(int firstNumber, int step) {
    int sum = 0;
    for (int number = firstNumber; number < size() && bytes.length() > 0; number += step) {
      sum += bytes.bytes()[Math.min(starts.buffer[rankOfNumber[number]], bytes.length() - 1)];
    }
    Prefetch.keep(sum);
  }

  /** Points {@code out} at a term's bytes. */
  BytesRef term(int number, BytesRef out) {
    return termAt(rankOfNumber[number], out);
  }

  /** The same for the term that has this place in byte order. */
  BytesRef termAt(int rank, BytesRef out) {
    out.bytes = bytes.bytes();
    out.offset = starts.get(rank);
    out.length = starts.get(rank + 1) - out.offset;
    return out;
  }

  /** A new slot's tokens, from offset 0, valid until the next call. */
  IntsRef tokens(int slot) {
    TermField field = fields[seating.source(slot)];
    renumbered.length = 0;
    if (field != null) {
      IntsRef given = field.tokens(seating.sourceSlot(slot), buffer);
      int[] numbers = renumbering[seating.source(slot)];
      int[] from = given.ints;
      int[] to = ArrayUtil.growNoCopy(renumbered.ints, given.length);
      for (int i = 0, offset = given.offset, length = given.length; i < length; i++) {
        int token = from[offset + i];
        to[i] = token < 0 ? token : numbers[token];
      }
      renumbered.ints = to;
      renumbered.length = given.length;
    }
    return renumbered;
  }

  byte norm(int slot) {
    TermField field = fields[seating.source(slot)];
    return field == null ? 0 : field.norm(seating.sourceSlot(slot));
  }
}
