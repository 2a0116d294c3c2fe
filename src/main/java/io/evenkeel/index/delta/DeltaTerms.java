package io.evenkeel.index.delta;

import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** {@link GrowingTerms} as they were at one moment. */
final class DeltaTerms extends TermField {
  record Chains(int[] ends, long[] links, int linkCount) {}

  record Texts(int[] tokens, int[] starts, byte[] norms, int slots) {}

  private final boolean text;
  private final Dictionary dictionary;
  private final TermOrder order;
  private final KeywordNotes notes;
  private final Chains chains;
  private final Texts texts;
  private final Totals totals;
  private volatile int @Nullable [] sorted;

  DeltaTerms(
      boolean text,
      Dictionary dictionary,
      TermOrder order,
      KeywordNotes notes,
      Chains chains,
      Texts texts,
      Totals totals) {
    this.text = text;
    this.dictionary = dictionary;
    this.order = order;
    this.notes = notes;
    this.chains = chains;
    this.texts = texts;
    this.totals = totals;
  }

  @Override
  public boolean isText() {
    return text;
  }

  @Override
  public int size() {
    return dictionary.size();
  }

  @Override
  public int slots() {
    return texts.slots;
  }

  @Override
  public Totals totals() {
    return totals;
  }

  @Override
  public int find(BytesRef term, long hash) {
    return dictionary.find(term.bytes, term.offset, term.offset + term.length, hash);
  }

  @Override
  public BytesRef term(int number, BytesRefBuilder buffer) {
    buffer.copyBytes(dictionary.term(number, new BytesRef()));
    return buffer.get();
  }

  @Override
  public int numberAt(int rank) {
    int[] numbers = sorted;
    if (numbers == null) {
      numbers = order.of(dictionary);
      sorted = numbers;
    }
    return numbers[rank];
  }

  @Override
  public boolean isNumberedInOrder() {
    return false;
  }

  @Override
  public int listings(int number) {
    int count = 0;
    for (int link = chains.ends[2 * (number + 1)]; link != 0; link = next(link)) {
      count += Long.bitCount(slotsOf(link));
    }
    return count;
  }

  private int next(int link) {
    int next = GrowingTerms.next(chains.links, link);
    return next < chains.linkCount ? next : 0;
  }

  private long slotsOf(int link) {
    boolean stillFilling = GrowingTerms.word(chains.links, link) == texts.slots >>> 6;
    return chains.links[2 * link] & (stillFilling ? ~(-1L << texts.slots) : -1);
  }

  @Override
  public Postings postings(int number, Postings.Buffer buffer) {
    return new Chain(number, buffer);
  }

  @Override
  public @Nullable Postings postings(BytesRef term, Postings.Buffer buffer) {
    int number = find(term);
    return number == NO_TERM ? null : new Chain(number, buffer);
  }

  @Override
  public Postings present(Postings.Buffer buffer) {
    return new Chain(GrowingTerms.PRESENT - 1, buffer);
  }

  @Override
  public IntsRef tokens(int slot, TokenBuffer buffer) {
    return slot < texts.slots
        ? buffer.view(texts.tokens, texts.starts[slot], texts.starts[slot + 1])
        : buffer.view(texts.tokens, 0, 0);
  }

  @Override
  public KeywordNotes notes() {
    return notes;
  }

  @Override
  public byte norm(int slot) {
    return slot < texts.slots ? texts.norms[slot] : 0;
  }

  @Override
  public void lookUpNorms(int[] slots, int count, float[] byNorm, float[] out) {
    for (int i = 0; i < count; i++) {
      out[i] = byNorm[texts.norms[slots[i]] & 0xFF];
    }
  }

  @Override
  public float averageLength() {
    return 1;
  }

  /** A delta keeps no frequencies: it has so few matches that counting their tokens will do. */
  private final class Chain extends Postings {
    private final int number;
    private final Buffer buffer;
    private long summary;
    private int count;

    Chain(int number, Buffer buffer) {
      this.number = number;
      this.buffer = buffer;
      for (int link = chains.ends[2 * (number + 1)]; link != 0; link = next(link)) {
        int word = GrowingTerms.word(chains.links, link);
        buffer.words[word] = slotsOf(link);
        summary |= 1L << word;
        count += Long.bitCount(buffer.words[word]);
      }
    }

    @Override
    public int number() {
      return number;
    }

    @Override
    public int count() {
      return count;
    }

    @Override
    public long runs() {
      return 1;
    }

    @Override
    public void match(int run, Slots in, Slots out) {
      out.setAnd(in, buffer.words, summary);
    }

    @Override
    public void frequencies(int[] slots, int slotCount, int[] out) {
      for (int i = 0; i < slotCount; i++) {
        out[i] = frequency(number, slots[i], buffer.tokens);
      }
    }

    @Override
    public float peak() {
      return 1;
    }
  }
}
