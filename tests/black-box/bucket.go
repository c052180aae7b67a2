package main

// Just enough of S3 to be a venue's store, over a folder. Archives on separate machines can then share a store whose files this
// program reads, and the store can be made to fail as a remote one does: slowly, and without saying whether a write took effect.

import (
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// bucketTrouble stands between each request and its serving, unless it is nil.
var bucketTrouble atomic.Pointer[trouble]

// bucketMarkers gives each folder an empty object whose key ends in a slash, as many tools for S3 do.
var bucketMarkers atomic.Bool

type trouble func(w http.ResponseWriter, serve func(http.ResponseWriter))

func serveBucket() {
	must(errors.Join(os.MkdirAll(*store, 0o700), os.MkdirAll(*store+"-uploads", 0o700)))
	must(errors.Join(os.Setenv("AWS_ACCESS_KEY_ID", "any"), os.Setenv("AWS_SECRET_ACCESS_KEY", "any"))) // for the nodes that this program starts
	listener, err := net.Listen("tcp", *bucket)
	must(err)
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		serve := func(w http.ResponseWriter) { serveObject(w, request, body) }
		if troubled := bucketTrouble.Load(); troubled != nil {
			(*troubled)(w, serve)
		} else {
			serve(w)
		}
	}))
}

func objectPath(key string) string { return filepath.Join(*store, filepath.Clean("/"+key)) }

func tagOf(info fs.FileInfo) string {
	return fmt.Sprintf(`"%x-%x"`, info.ModTime().UnixNano(), info.Size())
}

func serveObject(w http.ResponseWriter, request *http.Request, body []byte) {
	path, query := objectPath(strings.TrimPrefix(request.URL.Path, "/venue")), request.URL.Query()
	var err error
	switch {
	case request.Method == "GET" && query.Has("list-type"):
		listObjects(w, query)
	case bucketMarkers.Load() && strings.HasSuffix(request.URL.Path, "/") && len(query) == 0:
		w.Header().Set("ETag", `"0"`)
		http.ServeContent(w, request, "", time.Now(), strings.NewReader(""))
	case request.Method == "GET" || request.Method == "HEAD":
		err = getObject(w, request, path)
	case request.Method == "PUT" && len(query) == 0 && request.Header.Get("If-Match") == "" && request.Header.Get("X-Amz-Copy-Source") == "":
		err = putObject(w, path, body, request.Header.Get("If-None-Match") == "*")
	case request.Method == "DELETE":
		os.Remove(path)
		w.WriteHeader(http.StatusNoContent)
	case request.Method == "POST" && query.Has("delete"):
		var asked struct{ Object []struct{ Key string } }
		err = xml.Unmarshal(body, &asked)
		for _, object := range asked.Object {
			os.Remove(objectPath(object.Key))
		}
		xml.NewEncoder(w).EncodeElement(struct{ Deleted []struct{ Key string } }{asked.Object}, xml.StartElement{Name: xml.Name{Local: "DeleteResult"}})
	default:
		err = errors.ErrUnsupported
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		w.WriteHeader(http.StatusNotFound)
	case errors.Is(err, fs.ErrExist):
		w.WriteHeader(http.StatusPreconditionFailed)
	case err != nil:
		fmt.Println("FAILURE of the check's own bucket:", request.Method, request.URL, err)
		w.WriteHeader(http.StatusInternalServerError)
	}
}

func getObject(w http.ResponseWriter, request *http.Request, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.IsDir() {
		return fs.ErrNotExist
	}
	w.Header().Set("ETag", tagOf(info))
	w.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(w, request, "", info.ModTime(), file)
	return nil
}

// putObject makes the object appear whole.
func putObject(w http.ResponseWriter, path string, body []byte, onlyIfAbsent bool) error {
	upload := filepath.Join(*store+"-uploads", fmt.Sprint(rand.Uint64()))
	defer os.Remove(upload)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(upload, body, 0o600)); err != nil {
		return err
	}
	info, err := os.Stat(upload)
	if err != nil {
		return err
	}
	w.Header().Set("ETag", tagOf(info))
	if onlyIfAbsent {
		return os.Link(upload, path)
	}
	return os.Rename(upload, path)
}

// listObjects gives everything in one page.
func listObjects(w http.ResponseWriter, query url.Values) {
	type object struct {
		Key, LastModified, ETag string
		Size                    int64
	}
	type folder struct{ Prefix string }
	var listing struct {
		XMLName        xml.Name `xml:"ListBucketResult"`
		Contents       []object
		CommonPrefixes []folder
	}
	prefix := query.Get("prefix")
	filepath.WalkDir(objectPath(prefix[:strings.LastIndex(prefix, "/")+1]), func(path string, entry fs.DirEntry, err error) error {
		key := strings.TrimPrefix(path, objectPath("")+"/")
		isMarker := err == nil && entry.IsDir() && bucketMarkers.Load() && path != objectPath("")
		if isMarker {
			key += "/"
		}
		if err != nil || entry.IsDir() && !isMarker || !strings.HasPrefix(key, prefix) || key <= query.Get("start-after") {
			return nil
		}
		if name, _, nested := strings.Cut(key[len(prefix):], "/"); nested && query.Has("delimiter") {
			listing.CommonPrefixes = append(listing.CommonPrefixes, folder{prefix + name + "/"})
		} else if isMarker {
			listing.Contents = append(listing.Contents, object{key, time.Now().UTC().Format(time.RFC3339), `"0"`, 0})
		} else if info, err := entry.Info(); err == nil {
			listing.Contents = append(listing.Contents, object{key, info.ModTime().UTC().Format(time.RFC3339), tagOf(info), info.Size()})
		}
		return nil
	})
	listing.CommonPrefixes = slices.Compact(listing.CommonPrefixes)
	slices.SortFunc(listing.Contents, func(one, other object) int { return strings.Compare(one.Key, other.Key) })
	xml.NewEncoder(w).Encode(listing)
}

// unheard takes an answer that nobody gets.
type unheard struct{}

func (unheard) Header() http.Header            { return http.Header{} }
func (unheard) Write(text []byte) (int, error) { return len(text), nil }
func (unheard) WriteHeader(int)                {}

var bucketTroubles = []struct {
	kind string
	trouble
}{
	{"store-slow", func(w http.ResponseWriter, serve func(http.ResponseWriter)) { sleepBetween(0, 1500); serve(w) }},
	{"store-refuses", func(w http.ResponseWriter, _ func(http.ResponseWriter)) { w.WriteHeader(http.StatusServiceUnavailable) }},
	{"store-acts-and-denies-it", func(w http.ResponseWriter, serve func(http.ResponseWriter)) {
		if rand.IntN(2) == 0 {
			serve(w)
			return
		}
		serve(unheard{})
		w.WriteHeader(http.StatusInternalServerError)
	}},
	{"store-acts-late", func(w http.ResponseWriter, serve func(http.ResponseWriter)) {
		if rand.IntN(2) == 0 {
			serve(w)
			return
		}
		time.AfterFunc(rand.N(3*time.Second), func() { serve(unheard{}) })
		panic(http.ErrAbortHandler) // which closes the connection
	}},
}

// failingBucket has an archive fail during each trouble of the store, so that another takes over its writing.
func failingBucket() (bool, error) {
	const claim, duration = "store: while it is slow or failing trading goes on, and it catches up afterwards", 4 * time.Second
	return operate(firstMachines, func(*process) {}, func(o *operator) (plays []func()) {
		for i := range *rounds {
			t := bucketTroubles[i%len(bucketTroubles)]
			plays = append(plays, func() {
				began := o.now()
				bucketTrouble.Store(&t.trouble)
				time.Sleep(duration / 2)
				switch archives := o.role("archive"); i / len(bucketTroubles) % 3 {
				case 0:
					o.pause(archives[:2])
				case 1:
					o.crash("lost-role", archives, nil)
				default:
					o.crash("empty-disk", archives[:1], (*process).emptyDisk)
				}
				time.Sleep(duration / 2)
				for gateway := range o.Gateways {
					o.observe(claim, eventually(serviceLimit, func() bool { return o.serves(gateway) }), "gateway %d does not serve during %s", gateway, t.kind)
				}
				bucketTrouble.Store(nil)
				o.note(t.kind, began, nil)
				o.awaitHealth()
				o.expectService(claim, "after "+t.kind)
			})
		}
		return plays
	})
}

// folderMarkers has markers in the bucket while each role that uses it restarts, while archives refill, and for a rehearsal of `recover`.
func folderMarkers() (bool, error) {
	const claim = "store: markers of folders are passed over"
	return operate(firstMachines, func(*process) {}, func(o *operator) []func() {
		backsUp := func() {
			var status struct {
				BackedUp uint64 `json:"backed_up,string"`
			}
			o.awaitHealth()
			o.expectService(claim, "with markers")
			target := o.acknowledged.Load()
			o.observe(claim, eventually(serviceLimit, func() bool { o.ask(0, 0, "/v1/status", nil, &status); return status.BackedUp >= target }), "%d is not backed up", target)
		}
		return []func(){
			func() { backsUp(); bucketMarkers.Store(true); time.Sleep(8 * time.Second); backsUp() },
			func() { o.crash("lost-role", o.role("sequencer"), nil); backsUp() },
			func() { o.crash("lost-every-archive", o.role("archive"), (*process).emptyDisk); backsUp() },
			func() {
				var report struct {
					Kept uint64 `json:"kept_through"`
				}
				target := o.acknowledged.Load()
				backsUp()
				output, err := exec.Command(o.program, "recover", "--dir", filepath.Join(*folder, "venue"), "--json").Output()
				o.observe(claim, err == nil && json.Unmarshal(output, &report) == nil && report.Kept >= target, "%d is backed up, and `recover` says %v %s", target, err, output)
			},
		}
	})
}
