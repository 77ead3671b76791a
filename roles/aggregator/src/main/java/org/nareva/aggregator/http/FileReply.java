package org.nareva.aggregator.http;

import com.google.common.base.Ascii;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.content.ResourceHttpContent;
import org.eclipse.jetty.io.ByteBufferPool;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.ResourceService;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.resource.PathResourceFactory;
import org.jspecify.annotations.Nullable;
import org.nareva.aggregator.serving.FileLease;

/**
 * Sends a file through Jetty's file server, which is asynchronous and implements ranges. It closes
 * {@code lease} at the end.
 *
 * @param key identifies the content, and becomes its entity tag
 * @param isImmutable whether the URL always has this content
 */
record FileReply(FileLease lease, long size, String key, String contentType, boolean isImmutable)
    implements Reply {
  private static final int BUFFER_SIZE = 32 << 10;

  /** A position of 10^18 or more, which is past any file's end and may overflow Jetty's parser. */
  private static final Pattern LARGE_NUMBER = Pattern.compile("[1-9]\\d{18,}");

  private static final ResourceService FILE_SERVER = new ResourceService();

  static {
    FILE_SERVER.setEtags(true);
  }

  @Override
  public void send(Request request, Response response, Callback callback) {
    if (Preconditions.sendIfUnmet(request, response, callback, formatEntityTag(), size)) {
      lease.close();
      return;
    }
    HttpFields headers = filterHeaders(request);
    Request filteredRequest =
        new Request.Wrapper(request) {
          @Override
          public HttpFields getHeaders() {
            return headers;
          }
        };
    FILE_SERVER.doGet(
        filteredRequest, response, Callback.from(lease::close, callback), new FileContent(request));
  }

  private String formatEntityTag() {
    return '"' + key + '"';
  }

  /**
   * Removes the conditions, of which dates say nothing about a copy's version, a range in an
   * unknown unit, and one that could continue another version's file. Jetty ignores {@code
   * If-Range}.
   */
  private HttpFields filterHeaders(Request request) {
    HttpFields.Mutable headers =
        HttpFields.build(request.getHeaders())
            .remove(HttpHeader.IF_MATCH)
            .remove(HttpHeader.IF_NONE_MATCH)
            .remove(HttpHeader.IF_MODIFIED_SINCE)
            .remove(HttpHeader.IF_UNMODIFIED_SINCE);
    String expectedEtag = headers.get(HttpHeader.IF_RANGE);
    boolean isSameContent =
        expectedEtag == null ? isImmutable : expectedEtag.equals(formatEntityTag());
    String range = Ascii.toLowerCase(String.join(",", headers.getValuesList(HttpHeader.RANGE)));
    boolean isSingleByteRange = range.startsWith("bytes=") && !range.contains(",");
    return isSameContent && isSingleByteRange && HttpMethod.GET.is(request.getMethod())
        ? headers.put(HttpHeader.RANGE, LARGE_NUMBER.matcher(range).replaceAll("9".repeat(18)))
        : headers.remove(HttpHeader.RANGE);
  }

  private final class FileContent extends ResourceHttpContent {
    private final boolean isHead;

    FileContent(Request request) {
      super(
          new PathResourceFactory().newResource(lease.path().toUri()),
          contentType,
          new ByteBufferPool.Sized(request.getComponents().getByteBufferPool(), true, BUFFER_SIZE));
      isHead = HttpMethod.HEAD.is(request.getMethod());
    }

    @Override
    public HttpField getETag() {
      return new HttpField(HttpHeader.ETAG, formatEntityTag());
    }

    @Override
    public @Nullable HttpField getLastModified() {
      return null;
    }

    /** The expected size makes the response fail if an eviction truncates the file. */
    @Override
    public long getContentLengthValue() {
      return size;
    }

    @Override
    public HttpField getContentLength() {
      return new HttpField.LongValueHttpField(HttpHeader.CONTENT_LENGTH, size);
    }

    @Override
    public void writeTo(Content.Sink sink, long offset, long length, Callback callback) {
      if (isHead) {
        sink.write(true, BufferUtil.EMPTY_BUFFER, callback);
      } else {
        super.writeTo(sink, offset, length, callback);
      }
    }
  }
}
