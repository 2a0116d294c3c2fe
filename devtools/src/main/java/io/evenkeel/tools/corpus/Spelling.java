package io.evenkeel.tools.corpus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.StringJoiner;

/**
 * The letters of a corpus's words, by rank. Each word is lower-case letters and digits that a
 * standard analyzer turns into exactly one term, so it needs no escaping in JSON.
 */
public final class Spelling {
  private final List<String> words;
  private final byte[][] encoded;

  Spelling(List<String> words) {
    this.words = List.copyOf(words);
    encoded = words.stream().map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  /** One more than the highest rank. */
  public int size() {
    return encoded.length;
  }

  public String word(int rank) {
    return words.get(rank);
  }

  /** The words with a space between each two. */
  public String text(int[] ranks) {
    var text = new StringJoiner(" ");
    for (int rank : ranks) {
      text.add(word(rank));
    }
    return text.toString();
  }

  /** The length of the words in UTF-8, without spaces. */
  int bytes(int[] ranks) {
    int sum = 0;
    for (int rank : ranks) {
      sum += encoded[rank].length;
    }
    return sum;
  }

  /** Writes a word in UTF-8, and returns where it ends. */
  int put(int rank, byte[] out, int at) {
    byte[] letters = encoded[rank];
    System.arraycopy(letters, 0, out, at, letters.length);
    return at + letters.length;
  }
}
