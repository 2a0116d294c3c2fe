package io.evenkeel.index.delta;

import io.evenkeel.index.segment.KeywordNotes;
import io.evenkeel.index.segment.Postings;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.index.segment.TermField;
import io.evenkeel.index.segment.TokenBuffer;
import io.evenkeel.index.segment.Vectors;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;

/** {@link GrowingTerms} as they were at one moment. */
final class DeltaTerms extends TermField {
  /** The starts and the norms are by rank among the holders. */
  record Texts(int[] tokens, int[] starts, byte[] norms, Holders holders) {}

  private final boolean text;
  private final Dictionary dictionary;
  private final TermOrder order;
  private final KeywordNotes notes;
  private final Links links;
  private final Texts texts;
  private final Totals totals;
  private volatile int @Nullable [] sorted;

  DeltaTerms(
      boolean text,
      Dictionary dictionary,
      TermOrder order,
      KeywordNotes notes,
      Links links,
      Texts texts,
      Totals totals) {
    this.text = text;
    this.dictionary = dictionary;
    this.order = order;
    this.notes = notes;
    this.links = links;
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
    return texts.holders.end();
  }

  @Override
  public Totals totals() {
    return totals;
  }

  @Override
  public int find(BytesRef term, long hash) {
    return dictionary.numberIn(
        dictionary.cellOf(term.bytes, term.offset, term.offset + term.length, hash));
  }

  @Override
  public int touch(long hash, int link) {
    int number = dictionary.likelyNumber(hash);
    return switch (link) {
      case 0 -> number;
      case 1 -> links.first(number + 1) + dictionary.touch(number);
      default -> links.next(links.first(number + 1)) + (int) links.slots(links.first(number + 1));
    };
  }

  @Override
  public BytesRef term(int number, BytesRefBuilder buffer) {
    return dictionary.copy(number, buffer);
  }

  @Override
  public int touchTerms(int fromRank, int toRank) {
    int sum = 0;
    for (int rank = fromRank; rank < toRank; rank++) {
      sum += dictionary.start(numberAt(rank));
    }
    for (int rank = fromRank; rank < toRank; rank++) {
      sum += dictionary.touch(numberAt(rank));
    }
    return sum;
  }

  @Override
  public long termBytes() {
    return dictionary.termBytes();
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
    for (int link = links.first(number + 1); link != Links.NONE; link = links.next(link)) {
      count += Long.bitCount(links.slots(link));
    }
    return count;
  }

  @Override
  public int[] listings() {
    int[] byChain = new int[size() + 1];
    for (int link = Links.NONE + 1; link < links.count(); link++) {
      byChain[links.chain(link)] += Long.bitCount(links.slots(link));
    }
    return Arrays.copyOfRange(byChain, 1, byChain.length);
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
    int rank = texts.holders.rank(slot);
    int next = texts.holders.has(slot) ? rank + 1 : rank;
    return buffer.view(texts.tokens, texts.starts[rank], texts.starts[next]);
  }

  @Override
  public KeywordNotes notes() {
    return notes;
  }

  @Override
  public byte norm(int slot) {
    return texts.holders.has(slot) ? texts.norms[texts.holders.rank(slot)] : 0;
  }

  @Override
  public float averageLength() {
    return 1;
  }

  /** A delta keeps no frequencies: it has so few matches that counting their tokens will do. */
  private final class Chain extends Postings {
    private final int number;
    private final Buffer buffer;

    Chain(int number, Buffer buffer) {
      this.number = number;
      this.buffer = buffer;
    }

    @Override
    public int number() {
      return number;
    }

    @Override
    public int count() {
      return listings(number);
    }

    @Override
    public long runs() {
      return 1;
    }

    @Override
    public void match(Slots in, Slots out) {
      read(0, buffer.words);
      out.runs = in.isEmpty() ? 0 : out.setAnd(0, in, buffer.words, 0);
    }

    @Override
    public long read(int run, long[] words) {
      Arrays.fill(words, 0);
      for (int link = links.first(number + 1); link != Links.NONE; link = links.next(link)) {
        words[links.word(link)] = links.slots(link);
      }
      return Vectors.summary(words, 0);
    }

    @Override
    public void presences(int[] slots, int count, int[] out) {
      for (int i = 0; i < count; i++) {
        int frequency = DeltaTerms.this.frequency(number, slots[i], buffer.tokens);
        out[i] = presence(frequency, DeltaTerms.this.norm(slots[i]));
      }
    }

    @Override
    public float peak() {
      return 1;
    }
  }
}
