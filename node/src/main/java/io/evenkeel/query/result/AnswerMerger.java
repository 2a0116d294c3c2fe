package io.evenkeel.query.result;

import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import java.util.List;

/**
 * Merges several nodes' {@linkplain Packing packed} answers to the same plans, from bytes to bytes.
 * The nodes must share no listing. Merging is associative and commutative, so relays and routers
 * may merge in any grouping. Confined to one thread.
 */
public final class AnswerMerger {
  /** One node's answers, and the copy of its glossary. */
  public record Input(byte[] answers, PeerGlossary glossary) {}

  private static final int MOST_KEPT_BYTES = 4 << 20;

  private ByteWriter merged = new ByteWriter();
  private ByteWriter answer = new ByteWriter();
  private ByteWriter hits = new ByteWriter();
  private final ResultMerger results = new ResultMerger();
  private Glossary glossary = new Glossary();

  /** Merges one answer for each entry of {@code mostHits}, and keeps that many of its hits. */
  public PackedAnswers merge(List<Input> inputs, int[] mostHits) {
    glossary = glossary.orFresh();
    var cursors = new Cursor[inputs.size()];
    for (int i = 0; i < cursors.length; i++) {
      cursors[i] = new Cursor(inputs.get(i));
    }
    var queue = new HitQueue(cursors);
    merged.clear();
    for (int most : mostHits) {
      answer.clear();
      mergeNext(cursors, queue, most);
      merged.writeBytes(answer);
    }
    if (merged.size() > MOST_KEPT_BYTES) {
      answer = new ByteWriter();
      hits = new ByteWriter();
    }
    byte[] bytes = merged.toByteArray();
    merged = bytes.length > MOST_KEPT_BYTES ? new ByteWriter() : merged;
    return new PackedAnswers(bytes, glossary);
  }

  private void mergeNext(Cursor[] cursors, HitQueue queue, int mostHits) {
    long total = 0;
    Cursor failed = null;
    queue.clear();
    for (int input = 0; input < cursors.length; input++) {
      Cursor cursor = cursors[input];
      ByteReader in = cursor.in;
      in.seek(cursor.answerEnd);
      cursor.answerEnd = in.readCount(1) + in.position();
      byte state = in.readByte();
      if (state == Packing.FAILED) {
        failed = cursor;
      } else {
        total += in.readUnsigned();
        int hitsStart = in.skipBytes();
        queue.add(input, hitsStart, in.position(), state == Packing.MORE);
      }
    }
    if (failed != null) {
      int start = failed.in.position();
      answer.writeByte(Packing.FAILED);
      answer.writeRaw(failed.bytes, start, failed.answerEnd - start);
      return;
    }
    hits.clear();
    answer.writeByte(queue.takeBest(mostHits, hits) ? Packing.MORE : Packing.ALL);
    answer.writeUnsigned(total);
    answer.writeBytes(hits);
    results.merge(cursors, glossary, answer);
  }
}
