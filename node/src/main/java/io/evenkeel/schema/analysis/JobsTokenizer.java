package io.evenkeel.schema.analysis;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/**
 * Splits text into runs of letters and digits, and keeps the signs of C++, C# and .NET.
 *
 * <p>Chinese, Japanese and Thai put no spaces between words, and Korean none before a particle. In
 * those scripts every character is a position. A listing holds each character and, at the same
 * position, its pair with the next one. A query asks for the pairs, which is precise, or for a
 * character that stands alone.
 */
final class JobsTokenizer extends Tokenizer {
  /** The letters that name a language or a compiler with ++ or # after them. */
  static final String LANGUAGES = "cfjg";

  /** Arabic stretches a word with it. */
  static final int TATWEEL = 0x640;

  private static final int ZERO_WIDTH_SPACE = 0x200B;
  private static final int MAX_WORD_CHARS = 255;
  private static final List<String> BEFORE_DOT_NET = List.of("asp", "vb", "ado");

  private enum Kind {
    /** A letter or digit of a script with spaces. */
    SPACED,
    UNSPACED,
    /** An accent or an invisible character, which belongs to what it follows. */
    ATTACHED,
    /**
     * A zero-width space. It ends a word, but not a run in a script without spaces, where readers
     * neither see nor type it.
     */
    BREAK,
    OTHER
  }

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
  private final OffsetAttribute offsets = addAttribute(OffsetAttribute.class);
  private final PositionIncrementAttribute increment =
      addAttribute(PositionIncrementAttribute.class);
  private final boolean listings;
  private String text = "";
  private int at;

  /** Where the character starts that was given alone and whose pair comes next, or -1. */
  private int pairStart = -1;

  /** Whether the character at {@code at} ended the pair that a query gave last. */
  private boolean paired;

  /** The positions passed since the last token. */
  private int owed;

  JobsTokenizer(boolean listings) {
    this.listings = listings;
  }

  /** The ASCII sign that a typographic or wide one stands for, or else the character itself. */
  static int plainSign(int c) {
    return switch (c) {
      case '’', '‘', 'ʼ', '´', '`', 0x92 -> '\''; // 0x92 is &#146;, which browsers read as ’.
      case '♯' -> '#';
      default -> c >= '！' && c <= '～' ? c - '！' + '!' : c;
    };
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    text = Markup.read(input);
    at = 0;
    pairStart = -1;
    paired = false;
    owed = 0;
  }

  @Override
  public boolean incrementToken() {
    clearAttributes();
    if (pairStart >= 0) {
      emit(pairStart, characterEnd(at), 0);
      pairStart = -1;
      return true;
    }

    if (paired && kindAt(characterEnd(at)) != Kind.UNSPACED) {
      at = characterEnd(at); // The last of a run is in a pair already, but has a position.
      owed = 1;
    }
    paired = false;
    for (; at < text.length(); at = text.offsetByCodePoints(at, 1)) {
      int start = at;
      Kind kind = kindAt(start);
      if (kind == Kind.UNSPACED) {
        unspaced(start);
        return true;
      } else if (kind == Kind.SPACED || startsDotNet(start)) {
        at = kind == Kind.SPACED ? wordEnd(start) : start + ".net".length();
        emit(start, at, 1);
        return true;
      }
    }
    return false;
  }

  private void unspaced(int start) {
    at = characterEnd(start);
    boolean hasPair = kindAt(at) == Kind.UNSPACED;
    pairStart = listings && hasPair ? start : -1;
    paired = !listings && hasPair;
    emit(start, paired ? characterEnd(at) : at, 1);
  }

  private int characterEnd(int start) {
    int end = text.offsetByCodePoints(start, 1);
    while ((kindAt(end) == Kind.ATTACHED || kindAt(end) == Kind.BREAK)
        && end - start < MAX_WORD_CHARS) {
      end = text.offsetByCodePoints(end, 1);
    }
    return end;
  }

  private int wordEnd(int start) {
    if (LANGUAGES.indexOf(signAt(start) | 0x20) >= 0) {
      if (spells(start + 1, "++")) {
        return start + 3;
      } else if (spells(start + 1, "#")) {
        return start + 2;
      }
    }
    int end = start;
    while (end - start < MAX_WORD_CHARS && continuesWord(end)) {
      end += Character.charCount(text.codePointAt(end));
    }
    return end;
  }

  private boolean continuesWord(int index) {
    return switch (kindAt(index)) {
      case SPACED, ATTACHED -> true;
      case UNSPACED, BREAK -> false;
      case OTHER -> signAt(index) == '\'' && isSpacedLetter(index + 1);
    };
  }

  /** True of ".NET" and "ASP.NET", but not of "example.net" or "...net". */
  private boolean startsDotNet(int dot) {
    if (!spells(dot, ".net") || isSpacedLetter(dot + ".net".length())) {
      return false;
    }
    return dot == 0
        || (kindAt(dot - 1) != Kind.SPACED && signAt(dot - 1) != '.')
        || BEFORE_DOT_NET.stream().anyMatch(name -> spells(dot - name.length(), name));
  }

  private boolean isSpacedLetter(int index) {
    return kindAt(index) == Kind.SPACED && Character.isLetter(text.codePointAt(index));
  }

  private boolean spells(int start, String lowerCase) {
    for (int i = 0; i < lowerCase.length(); i++) {
      if (Character.toLowerCase(signAt(start + i)) != lowerCase.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  private int signAt(int index) {
    return index >= 0 && index < text.length() ? plainSign(text.charAt(index)) : 0;
  }

  private Kind kindAt(int index) {
    int c = index < text.length() ? text.codePointAt(index) : 0;
    if (c < 0x80) {
      return Character.isLetterOrDigit(c) ? Kind.SPACED : Kind.OTHER;
    }
    return switch (Character.getType(c)) {
      case Character.NON_SPACING_MARK, Character.COMBINING_SPACING_MARK -> Kind.ATTACHED;
      case Character.FORMAT -> c == ZERO_WIDTH_SPACE ? Kind.BREAK : Kind.ATTACHED;
      case Character.DECIMAL_DIGIT_NUMBER -> Kind.SPACED;
      default -> Character.isAlphabetic(c) && plainSign(c) != '\'' ? kindOfLetter(c) : Kind.OTHER;
    };
  }

  private static Kind kindOfLetter(int c) {
    // Narrow kana have their voicing marks as letters, and decomposed Korean its vowels and
    // endings.
    if (c == TATWEEL || c == 'ﾞ' || c == 'ﾟ' || (c >= 0x1160 && c <= 0x11FF)) {
      return Kind.ATTACHED;
    }
    return switch (Character.UnicodeScript.of(c)) {
      case HAN, HIRAGANA, KATAKANA, HANGUL, THAI, LAO, KHMER, MYANMAR, TIBETAN -> Kind.UNSPACED;
      default -> c == 'ー' || c == 'ｰ' || c == '〆' ? Kind.UNSPACED : Kind.SPACED;
    };
  }

  private void emit(int start, int end, int step) {
    term.append(text, start, end);
    offsets.setOffset(correctOffset(start), correctOffset(end));
    increment.setPositionIncrement(owed + step);
    owed = 0;
  }

  @Override
  public void end() throws IOException {
    super.end();
    increment.setPositionIncrement(owed);
    offsets.setOffset(correctOffset(text.length()), correctOffset(text.length()));
    text = "";
  }
}
