package io.evenkeel.index.rank;

import io.evenkeel.index.match.Scratch;
import io.evenkeel.index.match.SegmentScript;
import io.evenkeel.index.segment.Segment;
import io.evenkeel.index.segment.Slots;
import io.evenkeel.query.plan.SortKey;
import io.evenkeel.query.plan.SortValue;
import io.evenkeel.query.script.ScriptException;
import io.evenkeel.query.script.SearchScript.Use;
import io.evenkeel.schema.json.Surrogates;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/** Orders by what a script gives. */
final class ByScript extends Measure {
  private final SegmentScript script;
  private final boolean givesText;

  ByScript(SortKey.Scripted key, Segment segment, Scratch scratch) {
    givesText = key.text();
    script = new SegmentScript(key.script(), givesText ? Use.TEXT : Use.NUMBER, segment, scratch);
  }

  /** Adding zero turns -0.0 into 0.0, since a cursor's JSON cannot tell them apart. */
  @Override
  long number(int slot, float score) {
    return givesText
        ? 0
        : NumericUtils.doubleToSortableLong(script.at(slot).number(0, false) + 0.0);
  }

  @Override
  @Nullable String text(int slot) {
    if (!givesText) {
      return null;
    }
    String text = script.at(slot).text();
    if (text.length() > IndexWriter.MAX_TERM_LENGTH) {
      throw new ScriptException(
          "a sort value is limited to " + IndexWriter.MAX_TERM_LENGTH + " characters");
    }
    return Surrogates.mended(text);
  }

  @Override
  long identity(int slot) {
    return givesText ? slot : super.identity(slot);
  }

  @Override
  void keepUpTo(SortValue last, Slots matches) {}
}
