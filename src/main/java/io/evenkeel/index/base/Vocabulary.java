package io.evenkeel.index.base;

import com.carrotsearch.hppc.IntArrayList;
import io.evenkeel.index.segment.LiveSegment;
import io.evenkeel.index.segment.MergedTerms;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;

/**
 * The terms of one field in a new base, and its listings' tokens in their new numbers. Keywords are
 * numbered in byte order, and text from its commonest term down.
 */
final class Vocabulary {
  private final Seating seating;
  private final TermField[] fields;
  private final BytesRefBuilder bytes = new BytesRefBuilder();
  private final IntArrayList starts = IntArrayList.from(0);
  private final IntArrayList listingsByRank = new IntArrayList();

  /** For each source, the new number of each of its terms. */
  private final int[][] renumbering;

  private final MergedTerms.Sums sums;
  private final boolean text;
  private final int[] rankOfNumber;
  private final int[] numberOfRank;
  private final TokenBuffer buffer = new TokenBuffer();
  private final IntsRef renumbered = new IntsRef();

  Vocabulary(Seating seating, String name, FoldPace pace) {
    this.seating = seating;
    List<LiveSegment> sources = seating.sources();
    fields = sources.stream().map(s -> s.segment().terms(name)).toArray(TermField[]::new);
    text = Arrays.stream(fields).anyMatch(field -> field != null && field.isText());
    renumbering = new int[fields.length][];
    Arrays.setAll(renumbering, i -> new int[fields[i] == null ? 0 : fields[i].size()]);
    sums = MergedTerms.visit(sources, name, new Collector(pace));
    rankOfNumber = text ? commonestFirst() : new int[size()];
    if (!text) {
      Arrays.setAll(rankOfNumber, rank -> rank);
    }
    numberOfRank = new int[size()];
    for (int number = 0; number < size(); number++) {
      numberOfRank[rankOfNumber[number]] = number;
    }
    for (int[] ranks : renumbering) {
      for (int i = 0; i < ranks.length && size() > 0; i++) {
        ranks[i] = numberOfRank[ranks[i]];
      }
    }
  }

  private final class Collector implements MergedTerms.Visitor {
    private final FoldPace pace;

    Collector(FoldPace pace) {
      this.pace = pace;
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
      pace.step();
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

  boolean isText() {
    return text;
  }

  int size() {
    return listingsByRank.size();
  }

  MergedTerms.Sums sums() {
    return sums;
  }

  Contents.Dictionary write(FileWriter out) throws IOException {
    int[] listings = new int[size()];
    Arrays.setAll(listings, number -> listingsByRank.get(rankOfNumber[number]));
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
    Fetch.keep(sum);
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
