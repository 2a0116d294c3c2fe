package io.evenkeel.index.delta;

import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.schema.FieldTokens;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/**
 * A text or keyword field of a delta. A term's slots are a chain of <em>links</em>, one for each
 * word that it has a slot in, oldest first. A view ignores the links and slots that came after it.
 */
final class GrowingTerms {
  /** The chain of the slots that have any value. A term's chain is its number plus one. */
  static final int PRESENT = 0;

  private static final int BYTES_PER_TERM = 48;

  private final boolean text;
  private final Dictionary dictionary = new Dictionary();
  private final TermOrder order = new TermOrder();
  private final KeywordNotes notes = new KeywordNotes();

  /** Two for each chain: its first link and its last. Link 0 stands for none. */
  private int[] chains = new int[2];

  /** Two for each link: the slots of its word, then the next link, shifted, and the word. */
  private long[] links = new long[2];

  private int linkCount = 1;
  private int[] tokens = {};
  private int[] starts = {0};
  private byte[] norms = {};
  private int slots;
  private TermField.Totals totals = new TermField.Totals(0, 0, 0);
  private @Nullable TermField view;

  GrowingTerms(boolean text) {
    this.text = text;
  }

  /** Takes the terms of a slot that is above all earlier ones, and returns the bytes they take. */
  long add(int slot, FieldTokens given) {
    long bytesBefore = bytes();
    int start = starts[slots];
    int end = start;
    tokens = room(tokens, start + 2 * given.size() + 1);
    if (2 * (linkCount + given.size() + 1) > links.length) {
      links = Arrays.copyOf(links, 4 * (linkCount + given.size() + 1));
    }
    int distinct = 0;
    int length = 0;
    for (int i = 0; i < given.size(); i++) {
      int number = numberOf(given, i);
      int first = link(number + 1, slot);
      distinct += first;
      if (given.increment(i) != 1) {
        tokens[end++] = TermField.gap(given.increment(i));
      }
      tokens[end] = number;
      end += text ? 1 : first;
      length += Math.min(1, given.increment(i));
    }
    if (end == start) {
      tokens[end++] = TermField.gap(1);
    }
    link(PRESENT, slot);
    finish(slot, end, text ? SmallFloat.intToByte4(length) : 1);
    totals =
        new TermField.Totals(
            totals.listings() + Math.min(1, distinct),
            totals.tokens() + (text ? given.size() : distinct),
            totals.postings() + distinct);
    return bytes() - bytesBefore;
  }

  boolean has(BytesRef term, long hash) {
    return dictionary.find(term.bytes, term.offset, term.offset + term.length, hash) >= 0;
  }

  private int numberOf(FieldTokens given, int i) {
    int number = dictionary.find(given.bytes(), given.start(i), given.end(i), given.hash(i));
    if (number == TermField.NO_TERM) {
      number = dictionary.add(given.bytes(), given.start(i), given.end(i), given.hash(i));
      chains = room(chains, 2 * (number + 2));
    }
    return number;
  }

  /** Puts a slot in a chain, and returns 1 if it was not there already. */
  private int link(int chain, int slot) {
    int last = chains[2 * chain + 1];
    if (last == 0 || word(links, last) != Slots.wordOf(slot)) {
      int added = linkCount++;
      links[2 * added + 1] = Slots.wordOf(slot);
      if (last == 0) {
        chains[2 * chain] = added;
      } else {
        links[2 * last + 1] |= (long) added << 8;
      }
      chains[2 * chain + 1] = added;
      last = added;
    }
    long before = links[2 * last];
    links[2 * last] = before | 1L << slot;
    return (int) (~before >>> slot) & 1;
  }

  static int word(long[] links, int link) {
    return (int) links[2 * link + 1] & (Slots.WORDS - 1);
  }

  static int next(long[] links, int link) {
    return (int) (links[2 * link + 1] >>> 8);
  }

  private void finish(int slot, int end, byte norm) {
    starts = room(starts, slot + 2);
    Arrays.fill(starts, slots + 1, slot + 1, starts[slots]);
    starts[slot + 1] = end;
    norms = ArrayUtil.grow(norms, slot + 1);
    norms[slot] = norm;
    slots = slot + 1;
    view = null;
  }

  private static int[] room(int[] array, int length) {
    return length <= array.length ? array : Arrays.copyOf(array, 2 * length);
  }

  private long bytes() {
    return 4L * starts[slots]
        + 16L * linkCount
        + (long) BYTES_PER_TERM * dictionary.size()
        + dictionary.termBytes();
  }

  TermField view() {
    if (view == null) {
      var postings = new DeltaTerms.Chains(chains, links, linkCount);
      var forward = new DeltaTerms.Texts(tokens, starts, norms, slots);
      view = new DeltaTerms(text, dictionary.copy(), order, notes, postings, forward, totals);
    }
    return view;
  }
}
