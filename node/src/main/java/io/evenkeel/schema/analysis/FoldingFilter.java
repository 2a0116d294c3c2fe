package io.evenkeel.schema.analysis;

import java.io.IOException;
import java.text.Normalizer;
import java.util.EnumSet;
import java.util.Set;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * Gives one form to the ways in which Unicode can spell a word: any case, composed or not, wide or
 * narrow, with ligatures or invisible characters, and with or without accents.
 */
final class FoldingFilter extends TokenFilter {
  /** The scripts whose marks people often leave out. In others, a mark makes another letter. */
  private static final Set<Character.UnicodeScript> MARKS_ARE_OPTIONAL =
      EnumSet.of(
          Character.UnicodeScript.LATIN,
          Character.UnicodeScript.GREEK,
          Character.UnicodeScript.ARABIC,
          Character.UnicodeScript.HEBREW,
          Character.UnicodeScript.HAN,
          Character.UnicodeScript.COMMON);

  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

  FoldingFilter(TokenStream in) {
    super(in);
  }

  @Override
  public boolean incrementToken() throws IOException {
    if (!input.incrementToken()) {
      return false;
    }
    char[] chars = term.buffer();
    for (int i = 0; i < term.length(); i++) {
      if (chars[i] >= 'A' && chars[i] <= 'Z') {
        chars[i] = (char) (chars[i] | 0x20);
      } else if (chars[i] >= 0x80) {
        fold(term.toString());
        break;
      }
    }
    return true;
  }

  private void fold(String word) {
    var plain = new StringBuilder(word.length());
    word.codePoints().forEach(c -> plain.appendCodePoint(JobsTokenizer.plainSign(c)));
    var kept = new StringBuilder(word.length());
    boolean dropMarks = true;
    for (int c : Normalizer.normalize(plain, Normalizer.Form.NFKD).codePoints().toArray()) {
      int type = Character.getType(c);
      if (type == Character.NON_SPACING_MARK) {
        kept.append(dropMarks ? "" : Character.toString(c));
      } else if (type == Character.DECIMAL_DIGIT_NUMBER) {
        kept.append(Character.digit(c, 10));
      } else if (type != Character.FORMAT && c != JobsTokenizer.TATWEEL && c != ' ') {
        dropMarks = MARKS_ARE_OPTIONAL.contains(Character.UnicodeScript.of(c));
        kept.appendCodePoint(Character.toLowerCase(Character.toUpperCase(c)));
      }
    }
    char[] folded = Normalizer.normalize(kept, Normalizer.Form.NFC).replace('ё', 'е').toCharArray();
    char[] out = term.resizeBuffer(4 * folded.length);
    term.setLength(ASCIIFoldingFilter.foldToASCII(folded, 0, out, 0, folded.length));
  }
}
