package io.evenkeel.index.kernel;

import io.evenkeel.query.lucene.LuceneQueries;
import io.evenkeel.query.plan.Node;
import io.evenkeel.wire.Codec;
import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.similarities.Similarity;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Something whose matches Lucene finds once for each document, and the kernel then remembers. */
sealed interface PostingsSource extends Source<Postings> {
  /** The field whose lengths enter scores. */
  String field();

  /**
   * Adds the matches from {@code firstSlot} on: all from that serial on, and perhaps older ones.
   */
  void read(Edition edition, long fromSerial, int firstSlot, PostingsBuilder builder)
      throws IOException;

  @Override
  default Postings create(Edition edition) throws IOException, Declined {
    PostingsBuilder builder = builder(0, edition);
    read(edition, 0, 0, builder);
    return builder.smallest(edition.table());
  }

  @Override
  default Postings extend(Postings postings, Extent covered, Edition edition)
      throws IOException, Declined {
    PostingsBuilder builder = builder(covered.size(), edition);
    read(edition, covered.nextSerial(), covered.size(), builder);
    return builder.appendTo(postings);
  }

  @Override
  default Postings renumber(Postings earlier, Extent covered, Edition edition)
      throws IOException, Declined {
    PostingsBuilder builder = builder(0, edition);
    int[] newSlots = edition.history().slotsOfLastTable();
    earlier.renumber(slot -> newSlots[slot], builder);
    read(edition, covered.nextSerial(), 0, builder);
    return builder.smallest(edition.table());
  }

  @Override
  default Postings quicken(Postings postings, Edition edition, int usesApart)
      throws IOException, Declined {
    // A bitmap saves a search time by the entry, and takes the room of dozens of other terms.
    int words = edition.table().words();
    boolean pays = postings.count() >= words * Math.max(0.25, usesApart / 1_000d);
    return pays && postings instanceof SparsePostings ? asDense(postings, edition) : postings;
  }

  default Postings asDense(Postings postings, Edition edition) throws IOException, Declined {
    PostingsBuilder builder = builder(0, edition);
    postings.renumber(slot -> slot, builder);
    return builder.dense(edition.table());
  }

  private PostingsBuilder builder(int firstSlot, Edition edition) throws IOException, Declined {
    Lengths lengths = edition.deriveForOther(new Lengths.Of(field()));
    return new PostingsBuilder(firstSlot, edition.extent().size(), lengths);
  }

  @Override
  default long bytes(Postings postings) {
    return postings.bytes();
  }

  /** One term. */
  record OfTerm(String field, String text) implements PostingsSource {
    @Override
    public int ownBytes() {
      return 2 * (field.length() + text.length());
    }

    @Override
    public boolean isQuick(Edition edition) {
      return edition.lexicons().has(field);
    }

    @Override
    public Postings create(Edition edition) throws IOException, Declined {
      Postings postings = fromLexicon(edition);
      if (postings == null) {
        postings = PostingsSource.super.create(edition);
        edition.lexicons().readFromLucene(field, postings.count(), edition);
      }
      return postings;
    }

    @Override
    public Postings renumber(Postings earlier, Extent covered, Edition edition)
        throws IOException, Declined {
      Postings postings = earlier instanceof DensePostings ? null : fromLexicon(edition);
      return postings != null ? postings : PostingsSource.super.renumber(earlier, covered, edition);
    }

    private @Nullable Postings fromLexicon(Edition edition) throws IOException, Declined {
      Postings listed = edition.lexicons().read(this, edition);
      return listed != null && PostingsBuilder.isCommon(listed.count(), edition.table().words())
          ? asDense(listed, edition)
          : listed;
    }

    @Override
    public void read(Edition edition, long fromSerial, int firstSlot, PostingsBuilder builder)
        throws IOException {
      var term = new BytesRef(text);
      long hash = TermFinder.hash(term);
      edition.readFrom(
          fromSerial,
          (segment, firstDoc, slots) -> {
            TermFinder idle = slots.idleFinders().remove(field);
            TermFinder finder = idle != null ? idle : new TermFinder(segment.reader(), field);
            PostingsEnum docs = finder.find(term, hash);
            if (docs != null) {
              docs.advance(firstDoc);
              builder.add(docs, slots.slots());
            }
            slots.idleFinders().put(field, finder);
          });
    }
  }

  /**
   * Any node.
   *
   * @param counted whether it is an exact phrase or a set of synonyms, which has a frequency
   */
  record OfNode(String field, Node node, boolean counted) implements PostingsSource {
    private static final Codec<Node> NODES = Codec.of(Node.class);

    /** A boxed number or a short string is about this many times its size on the wire. */
    private static final int HEAP_BYTES_PER_BYTE = 12;

    @Override
    public int ownBytes() {
      return HEAP_BYTES_PER_BYTE * NODES.encode(node).length;
    }

    @Override
    public int usesWithout() {
      // Lucene would have to read most of a phrase too, and a search of its own costs as much
      // again.
      return node instanceof Node.Phrase
              || node instanceof Node.Synonyms
              || node instanceof Node.Exists
          ? 0
          : 1;
    }

    @Override
    public boolean isCostly() {
      return true;
    }

    @Override
    public void read(Edition edition, long fromSerial, int firstSlot, PostingsBuilder builder)
        throws IOException {
      edition.readFrom(
          fromSerial,
          (segment, firstDoc, slots) -> {
            // A searcher of the whole index would look each term up in every segment.
            var searcher = new IndexSearcher(segment.reader());
            searcher.setQueryCache(null);
            searcher.setSimilarity(new FrequencyAsScore());
            Query query = searcher.rewrite(LuceneQueries.matching(node));
            ScoreMode mode = counted ? ScoreMode.COMPLETE : ScoreMode.COMPLETE_NO_SCORES;
            Weight weight = searcher.createWeight(query, mode, 1);
            Scorer scorer = weight.scorer(segment.reader().getContext());
            if (scorer != null) {
              Edition.SlotSink sink = slot -> builder.add(slot, counted ? (int) scorer.score() : 1);
              Edition.forEachSlot(scorer.iterator(), firstDoc, slots, firstSlot, sink);
            }
          });
    }
  }

  /** The only way to learn a phrase's frequency from Lucene. */
  final class FrequencyAsScore extends Similarity {
    @Override
    public SimScorer scorer(float boost, CollectionStatistics field, TermStatistics... terms) {
      return new SimScorer() {
        @Override
        public float score(float frequency, long norm) {
          return frequency;
        }
      };
    }
  }
}
