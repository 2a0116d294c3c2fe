package io.evenkeel.tools.corpus;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.util.Arrays;

/**
 * One revision of one listing. Texts are ranks in its {@link Spelling}, and {@link Keyword} names
 * the keyword values. A salary of 0 stands for none stated.
 */
public record Advert(
    Spelling spelling,
    long number,
    long revision,
    int[] title,
    Lazy<int[]> prose,
    int employer,
    int category,
    int specialty,
    int jobType,
    int city,
    Point location,
    boolean remote,
    int salary,
    long postedMillis) {

  private static final String ID_PREFIX = "job-";
  private static final int SENTENCE_WORDS = 16;
  private static final int MAX_OTHER_BYTES = 500;

  public static String id(long number) {
    return ID_PREFIX + number;
  }

  public String id() {
    return id(number);
  }

  /** Made on first use: it is most of the cost of a listing, and many checks do without it. */
  public int[] description() {
    return prose.get();
  }

  /** The inverse of {@link #id(long)}. */
  public static long number(String id) {
    if (!id.startsWith(ID_PREFIX)) {
      throw new NumberFormatException("not the id of a generated listing: " + id);
    }
    return Long.parseLong(id, ID_PREFIX.length(), id.length(), 10);
  }

  /** The listing as one line of JSON. No generated value needs escaping. */
  public byte[] json() {
    return json("");
  }

  /** The same, with some plain ASCII text at the end of the description. */
  public byte[] json(String ending) {
    int[] description = description();
    int words = title.length + description.length;
    byte[] out =
        new byte
            [MAX_OTHER_BYTES
                + spelling.bytes(title)
                + spelling.bytes(description)
                + 2 * words
                + ending.length()];
    int at = put("{\"title\":\"", out, 0);
    at = putSentences(title, 1, " ", out, at);
    at = put(attributes(), out, at);
    at = putSentences(description, SENTENCE_WORDS, ". ", out, at);
    return Arrays.copyOf(out, put(ending + ".\"}", out, at));
  }

  private String attributes() {
    var text = new StringBuilder(MAX_OTHER_BYTES);
    for (Keyword keyword : Keyword.values()) {
      text.append("\",\"").append(keyword.field()).append("\":\"");
      text.append(keyword.names().get(keyword.of(this)));
    }
    text.append("\",\"location\":").append(location.json()).append(",\"remote\":").append(remote);
    if (salary > 0) {
      text.append(",\"salary\":").append(salary);
    }
    text.append(",\"posted\":\"").append(Instant.ofEpochMilli(postedMillis));
    return text.append("\",\"revision\":")
        .append(revision)
        .append(",\"description\":\"")
        .toString();
  }

  private int putSentences(int[] words, int length, String between, byte[] out, int from) {
    int at = from;
    for (int first = 0; first < words.length; first += length) {
      int start = first == 0 ? at : put(between, out, at);
      at = spelling.put(words[first], out, start);
      if (out[start] >= 'a') { // A byte of a letter outside ASCII is negative.
        out[start] = (byte) Character.toUpperCase(out[start]);
      }
      for (int i = first + 1; i < Math.min(words.length, first + length); i++) {
        out[at] = ' ';
        at = spelling.put(words[i], out, at + 1);
      }
    }
    return at;
  }

  private static int put(String text, byte[] out, int at) {
    byte[] bytes = text.getBytes(US_ASCII);
    System.arraycopy(bytes, 0, out, at, bytes.length);
    return at + bytes.length;
  }
}
