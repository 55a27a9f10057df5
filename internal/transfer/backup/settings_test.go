package backup_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"levee.example/levee/internal/tools/exposition"
	"levee.example/levee/internal/transfer/backup"
)

// waitForPolls returns once the command has recorded the current users, roles and leases.
func (f *fixture) waitForPolls() {
	countCalls := func(method string) float64 {
		families, err := exposition.FetchFamilies(f.t.Context(), http.DefaultClient, f.member.ClientURL)
		require.NoError(f.t, err)
		return families.SumSeries("grpc_server_handled_total", method)
	}
	// The first call may have started earlier, and the third follows the recording of the second.
	authCount, listingCount := countCalls("AuthStatus")+3, countCalls("LeaseLeases")+3
	f.waitUntil(func() bool { return countCalls("AuthStatus") >= authCount && countCalls("LeaseLeases") >= listingCount })
}

func TestTimeInsideALongSegmentHasTheUsersAndLeasesOfThatTime(t *testing.T) {
	t.Parallel()
	for _, hasWrite := range []bool{false, true} {
		t.Run(fmt.Sprint("hasWrite=", hasWrite), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			grant, err := f.client.Grant(t.Context(), 3600)
			require.NoError(t, err)
			f.startRecording()()
			f.options.Interval = time.Hour
			stopRecording := f.startRecorder()
			f.waitForPolls()
			_, err = f.client.RoleAdd(t.Context(), "earlier")
			require.NoError(t, err)
			_, err = f.client.Revoke(t.Context(), grant.ID)
			require.NoError(t, err)
			if hasWrite {
				f.putKey("key", "value")
			}
			f.waitForPolls()
			point := backup.Point{Time: time.Now()}
			_, err = f.client.RoleAdd(t.Context(), "later")
			require.NoError(t, err)
			f.waitForPolls()
			stopRecording()

			restored := restorePoint(t, f.options.Store, point).NewClient()
			roles, err := restored.RoleList(t.Context())
			require.NoError(t, err)
			require.Equal(t, []string{"earlier"}, roles.Roles)
			leases, err := restored.Leases(t.Context())
			require.NoError(t, err)
			require.Empty(t, leases.Leases)
		})
	}
}
