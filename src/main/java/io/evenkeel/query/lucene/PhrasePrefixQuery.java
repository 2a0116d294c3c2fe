package io.evenkeel.query.lucene;

import io.evenkeel.query.plan.Node;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** A phrase whose last word stands for every term of the index that starts with it. */
final class PhrasePrefixQuery extends Query {
  private final Node.Phrase phrase;

  PhrasePrefixQuery(Node.Phrase phrase) {
    this.phrase = phrase;
  }

  @Override
  public Query rewrite(IndexSearcher searcher) throws IOException {
    Terms terms = MultiTerms.getTerms(searcher.getIndexReader(), phrase.field());
    int last = phrase.words().getLast().position();
    List<Node.Phrase.Word> words = new ArrayList<>();
    for (Node.Phrase.Word word : phrase.words()) {
      if (word.position() < last) {
        words.add(word);
      } else if (terms != null) {
        complete(word, terms.iterator(), words);
      }
    }
    if (words.isEmpty() || words.getLast().position() < last) {
      return MatchNoDocsQuery.INSTANCE;
    }
    List<Node.Phrase.Word> distinct = words.stream().distinct().toList();
    return LuceneQueries.matching(new Node.Phrase(phrase.field(), distinct, phrase.slop(), 0, 1));
  }

  private static void complete(
      Node.Phrase.Word start, TermsEnum terms, List<Node.Phrase.Word> words) throws IOException {
    var prefix = new BytesRef(start.text());
    BytesRef term = terms.seekCeil(prefix) == TermsEnum.SeekStatus.END ? null : terms.term();
    for (; term != null && StringHelper.startsWith(term, prefix); term = terms.next()) {
      words.add(new Node.Phrase.Word(term.utf8ToString(), start.position()));
    }
  }

  @Override
  public void visit(QueryVisitor visitor) {
    visitor.visitLeaf(this);
  }

  @Override
  public String toString(String field) {
    return phrase + "*";
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PhrasePrefixQuery that && phrase.equals(that.phrase);
  }

  @Override
  public int hashCode() {
    return phrase.hashCode();
  }
}
